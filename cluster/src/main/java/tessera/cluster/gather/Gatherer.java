package tessera.cluster.gather;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Load;
import tessera.cluster.api.Partitions;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.StandIns;
import tessera.cluster.env.Addressee;
import tessera.cluster.env.AddresseeCheck;
import tessera.cluster.env.AskNetwork;
import tessera.cluster.env.LocalNode;
import tessera.cluster.fresh.CommonSeq;
import tessera.cluster.group.Member;
import tessera.cluster.read.SnapshotSelector;
import tessera.cluster.role.NodeContext;
import tessera.index.Refusal;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;

/** A node's part in reads across partitions. With one partition it does nothing. */
public final class Gatherer implements Partitions {
  /** A spare may be a little behind the node from which the seq was learned. */
  private static final Duration PATIENCE = Duration.ofMillis(250);

  private final LocalNode self;
  private final AskNetwork network;
  private final CommonSeq common;
  private final SnapshotSelector clientReads;
  private final SnapshotSelector ownReads;
  private final Watchers watchers;
  private final Row row;
  private final Wave.Shared waves;
  private final WaveBatcher batcher;
  private final Ask.Answerer local = new Local();
  private volatile Ask.@Nullable Answerer answerer;

  /**
   * @param clientReads woken when the common seq rises
   * @param isReady whether other nodes should choose this one
   */
  public Gatherer(
      NodeContext context,
      AskNetwork network,
      SnapshotSelector clientReads,
      BooleanSupplier isReady) {
    this.self = context.self();
    this.network = network;
    this.common = context.commonSeq();
    this.clientReads = clientReads;
    this.ownReads = new SnapshotSelector(self, context.freshness(), context.latest());
    this.watchers =
        new Watchers(
            self,
            context.freshness(),
            () -> answerer != null && isReady.getAsBoolean(),
            local::load);
    this.row = new Row(self, this::routeTo, this::onReached);
    this.waves = new Wave.Shared(self.loop(), network, row, new HedgePolicy());
    this.batcher = new WaveBatcher(self.loop(), network);
  }

  /** Has other nodes' asks answered from now on. */
  public void listen() {
    var check = new AddresseeCheck(self);
    network.answerWith(local, (to, ask) -> check.refusesAsk(ask.snapshot(), to));
  }

  /** On the loop. */
  public void tick() {
    if (self.group().isPartitioned()) {
      watchers.update();
      row.tick();
      common.setSilent(row.silentPartitions());
      common.setImpasse(row.impasse());
      common.update();
    }
  }

  /** Call it on the loop after each commit. */
  public void wake() {
    if (self.group().isPartitioned()) {
      ownReads.wake();
      watchers.update();
      row.update();
      common.update();
    }
  }

  @Override
  public int count() {
    return self.group().partitions();
  }

  @Override
  public CompletableFuture<byte[][]> ask(
      Ask.Kind kind, Token snapshot, boolean isNamedByClient, int textHash, byte[][] bodies) {
    List<Ask> asks = new ArrayList<>(bodies.length);
    for (int partition = 0; partition < bodies.length; partition++) {
      if (bodies[partition] != null) {
        asks.add(new Ask(kind, partition, snapshot, bodies[partition], self.wire()));
      }
    }
    var wave = new Wave(waves, bodies.length, asks, isNamedByClient, textHash);
    if (kind.isBatched() && asks.size() > 1) {
      batcher.startSoon(wave, asks.size() - 1, row.load().asksPerSecond());
    } else {
      batcher.startAlone(wave);
    }
    return wave.result();
  }

  @Override
  public void answerWith(Ask.Answerer answerer) {
    this.answerer = answerer;
  }

  @Override
  public CompletableFuture<Snapshot> pin(Ask ask) {
    Token snapshot = ask.snapshot();
    return ownReads.read(
        new ReadConsistency(List.of(snapshot), OptionalLong.of(snapshot.seq()), false, PATIENCE));
  }

  @Override
  public Load rowLoad() {
    return row.load();
  }

  @Override
  public StandIns previousNodes() {
    return row.previousNodes();
  }

  @Override
  public long secondAsks() {
    return waves.hedges().spent();
  }

  private void onReached(long seq) {
    if (common.raiseTo(seq)) {
      clientReads.wake();
    }
  }

  private Ask.Answerer routeTo(Member node) {
    Addressee to = Addressee.of(node);
    return node.equals(self.member()) ? local : ask -> network.ask(to, ask);
  }

  /** This node, as gatherers see it. */
  private final class Local implements Ask.Answerer {
    @Override
    public Load load() {
      Ask.Answerer server = answerer;
      return server == null ? Load.NONE : server.load();
    }

    @Override
    public CompletableFuture<byte[]> answer(Ask ask) {
      if (!self.store().isOfThisCluster(ask.snapshot())
          || ask.partition() != self.group().partition()) {
        return refuse("does not hold that partition");
      }
      // An earlier release must take this node for down, since it cannot pass its reads on.
      if (ask.kind() == Ask.Kind.WATCH ? ask.wire() < self.wire() : ask.wire() != self.wire()) {
        return refuse("runs another release");
      }
      if (ask.kind() == Ask.Kind.WATCH) {
        var reply = new CompletableFuture<byte[]>();
        self.loop().execute(() -> watchers.add(ask.snapshot().seq(), reply));
        return reply;
      }
      Ask.Answerer server = answerer;
      return server == null ? refuse("is starting") : server.answer(ask);
    }

    private CompletableFuture<byte[]> refuse(String why) {
      return CompletableFuture.failedFuture(
          Refusal.Code.UNAVAILABLE.because("node " + self.name() + " " + why));
    }
  }
}

package tessera.cluster.follow;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.cluster.api.Heir;
import tessera.cluster.api.Promoted;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.api.Role;
import tessera.cluster.api.StandIns;
import tessera.cluster.env.Deposition;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.HeartbeatMessage;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage;
import tessera.cluster.env.Message;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;
import tessera.cluster.group.Source;
import tessera.cluster.primary.Primary;
import tessera.cluster.replication.LogExporter;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.index.Refusal;
import tessera.store.config.Formats;
import tessera.store.follow.Promotion;
import tessera.store.follow.SourceStream;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.id.StreamPosition;

/** A node's dealings with another cluster, as a follower or as a source. */
public final class ClusterLink {
  private static final Duration UNCONFIRMED = Timeouts.DEFAULT.failover().unconfirmed();

  private final NodeContext context;
  private final LocalNode self;
  private final Supplier<RoleState> roleState;
  private final LogExporter exporter;
  private final SourceVouches vouches;
  private final SourceAddresses addresses;
  private final Promoter promoter;
  private final Deposer deposer;
  private final ClusterWatch watch;
  private final Map<SourceStream, StreamPuller> pullers = new LinkedHashMap<>();
  private volatile Optional<Heir> heir = Optional.empty();

  public ClusterLink(NodeContext context, Supplier<RoleState> roleState, LogExporter exporter) {
    this.context = context;
    this.self = context.self();
    this.roleState = roleState;
    this.exporter = exporter;
    this.vouches = new SourceVouches(context);
    this.addresses = new SourceAddresses(context, this::describe);
    var recorder = new TurnRecorder(context);
    this.promoter = new Promoter(context, this::promotion, this::describe, recorder);
    this.watch = new ClusterWatch(context, promoter, this::describe);
    this.deposer = new Deposer(self, this::promotion, this::describe, recorder);
  }

  /** Takes what a {@linkplain Member#foreign foreign} node has sent, but for writes. */
  public void onMessage(Member from, Message message) {
    if (from.foreignClusterId() == self.store().identity().clusterId()
        && !(message instanceof FileMessage.AskChunk)) {
      livePullers().forEach(puller -> puller.onMessage(from, message));
      return;
    }
    switch (message) {
      case FollowMessage.AskOwner ask ->
          self.send(
              from,
              new FollowMessage.Owner(
                  self.directory().primary().orElse(null),
                  isOwner(),
                  ask.withMembers() ? members() : List.of()));
      case FollowMessage.AskNewest ask when isOwner() ->
          context.latest().find(found -> answer(from, ask, found));
      case FollowMessage.Pull pull -> exporter.onPull(from, pull);
      case FollowMessage.AskCopy ask -> exporter.onAskCopy(from, ask);
      case FileMessage.AskChunk ask -> exporter.onAskChunk(from, ask);
      case LogMessage.Ack ack -> exporter.onAck(from, ack);
      case LogMessage.Leave(long session) -> exporter.onLeave(from, session);
      case FollowMessage.Owner owner -> self.source().onOwner(from, owner);
      case FollowMessage.Newest newest when asksTheSource() -> vouches.onNewest(newest);
      case FollowMessage.AskTurn ask -> promoter.onAskTurn(from, ask);
      case FollowMessage.Released news -> promoter.onReleased(news);
      case FollowMessage.Follower news -> watch.onFollower(from, news);
      case FollowMessage.Account account -> watch.onAccount(from, account);
      case FollowMessage.AskIfDeposed ask -> onAskIfDeposed(ask);
      case FollowMessage.Depose news -> deposer.onForeignDepose(news);
      case FollowMessage.Deposed answer -> deposer.onDeposed(from, answer);
      default -> livePullers().forEach(puller -> puller.onMessage(from, message));
    }
  }

  /**
   * What a new follower must know of this cluster. Throws a {@link Refusal} if it can have none.
   */
  public Source asSource() {
    Formats formats =
        self.store()
            .config()
            .filter(_ -> context.freshness().isServing())
            .orElseThrow(() -> Refusal.Code.LAGGING.because("this node is not serving"))
            .formats();
    if (self.deposition().hasHappened()) {
      throw Refusal.Code.INVALID_REQUEST.because(Deposition.NOTICE);
    }
    if (self.follows()) {
      throw Refusal.Code.INVALID_REQUEST.because("this cluster is a follower; follow its source");
    }
    if (!formats.hasLog(Formats.SIXTH_LOG)) {
      throw Formats.needsThisRelease("a follower");
    }
    return describe();
  }

  /** See {@link tessera.cluster.api.Service#promote}. */
  public void promote(
      PromotionTerms terms, OptionalLong givenUpId, CompletableFuture<Promoted> result) {
    new PromoteRequest(context, terms, givenUpId, result).step();
  }

  /** See {@link tessera.cluster.api.Service#removeCluster}. Throws a {@link Refusal}. */
  public long removeCluster(long clusterId) {
    watch.remove(clusterId);
    return clusterId;
  }

  public void onKnownClusters(Member from, FollowMessage.KnownClusters news) {
    watch.onKnownClusters(from, news);
  }

  public void onDepose(FollowMessage.Depose news) {
    deposer.onDepose(news);
  }

  public void onAskIfDeposed(FollowMessage.AskIfDeposed ask) {
    watch.onAsk(ask);
    deposer.onAsk(ask);
  }

  public void onPromote(FollowMessage.Promote command) {
    promoter.onPromote(command);
  }

  private Source describe() {
    return new Source(
        self.store().identity().clusterId(),
        self.store().historyId(),
        self.group().partitions(),
        members().stream()
            .filter(node -> node.group().ordersWrites())
            .map(Member::peer)
            .distinct()
            .toList());
  }

  /** Whether this is a follower's primary, whose {@code fresh} reads only the source can answer. */
  public boolean asksTheSource() {
    return self.follows() && self.group().ordersWrites() && roleState.get().leads();
  }

  public void askLatest(long id) {
    vouches.ask(id);
  }

  public void tick() {
    exporter.tick();
    promoter.tick();
    deposer.tick();
    watch.tick();
    if (self.follows()) {
      self.source().tick();
    }
    heir = findHeir();
    context.commonSeq().update();
    if (asksTheSource()) {
      vouches.tick();
      addresses.tick();
    }
    livePullers().forEach(StreamPuller::tick);
  }

  public void onCommit() {
    watch.noteOwnPlace();
    exporter.feedAll();
    if (self.follows()) {
      vouches.takeReached();
      context.commonSeq().update();
    }
  }

  /** Any thread. */
  public Optional<Heir> heir() {
    return heir;
  }

  /** Until it has heard of the heir's nodes, a node answers by itself, within the lag limit. */
  private Optional<Heir> findHeir() {
    if (self.store().lineage().role() != Lineage.Role.RELAYING || self.deposition().hasHappened()) {
      return Optional.empty();
    }
    List<String> addresses = self.source().httpAddresses();
    return self.store()
        .snapshots()
        .newestToken()
        .filter(_ -> !addresses.isEmpty())
        .map(
            last ->
                new Heir(
                    new StandIns(addresses, List.of(), true),
                    last,
                    self.source().workingPrimary().isPresent()));
  }

  private List<StreamPuller> livePullers() {
    List<SourceStream> streams =
        roleState.get() instanceof Primary leader ? leader.streams() : List.of();
    for (SourceStream ended : List.copyOf(pullers.keySet())) {
      if (!streams.contains(ended)) {
        Objects.requireNonNull(pullers.remove(ended)).close();
      }
    }
    return streams.stream()
        .map(stream -> pullers.computeIfAbsent(stream, _ -> new StreamPuller(self, stream)))
        .toList();
  }

  private Optional<Promotion> promotion() {
    return roleState.get() instanceof Primary leader ? leader.promotion() : Optional.empty();
  }

  private boolean isOwner() {
    return roleState.get().role() == Role.PRIMARY
        && self.group().ordersWrites()
        && !self.follows()
        && !self.deposition().isDisplaced()
        && context.freshness().lagNanos() < UNCONFIRMED.toNanos();
  }

  private void answer(Member to, FollowMessage.AskNewest ask, HeartbeatMessage.Latest found) {
    if (isOwner() && !found.committed().isAfter(self.store().log().committed().position())) {
      var end = new LogId(self.store().log().epochAt(found.committed()), found.committed());
      var position = new StreamPosition(self.store().lineage().timeline(), end);
      self.send(to, new FollowMessage.Newest(ask.id(), found.token(), position));
    }
  }

  /** By name, so that each is the run that was heard of last. */
  private List<Member> members() {
    Map<String, Member> byName = new TreeMap<>();
    Stream.of(self.others(), self.directory().allMembers().stream(), Stream.of(self.member()))
        .flatMap(nodes -> nodes)
        .filter(node -> !node.peer().isEmpty())
        .forEach(node -> byName.put(node.name(), node));
    return List.copyOf(byName.values());
  }
}

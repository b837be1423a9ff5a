package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.RoundMessage.Deliver;
import tessera.cluster.env.RoundMessage.Propose;
import tessera.cluster.env.TakeoverMessage.Agreement;
import tessera.cluster.env.TakeoverMessage.AskAgreement;
import tessera.index.listing.BatchShare;
import tessera.index.listing.Partitioner;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.probe.Reader;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.round.Proposal;
import tessera.store.round.Round;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A scripted run with two partitions. {@link #A} is in the first, and {@link #B} in the second. */
abstract class PartitionScenario extends Scenario {
  static final List<String> OF_THE_FIRST = idsOf(0);
  static final String A = OF_THE_FIRST.getFirst();
  static final String A2 = OF_THE_FIRST.getLast();
  static final String B = idsOf(1).getFirst();
  static final Duration A_MOMENT = ofMillis(150);

  /** The first builder of the partition that has {@link #A}. */
  Machine builder;

  void start() {
    start(Layout.of(3).withPartitions(2));
    builder = cluster.partition(0).leader();
  }

  void replaceBuilder() {
    builder.cutPower();
    cluster.await(
        "another builder serves",
        () ->
            !cluster.partition(0).leader().equals(builder)
                && cluster.partition(0).leader().isServing());
    cluster.runFor(A_MOMENT);
  }

  CompletableFuture<WriteOutcome> write(String... lines) {
    return writeUnder(null, lines);
  }

  CompletableFuture<WriteOutcome> writeUnder(@Nullable String key, String... lines) {
    byte[] body = String.join("\n", lines).replace('\'', '"').getBytes(UTF_8);
    return cluster.primary().call(service -> service.write(body, key));
  }

  Token save(String... lines) {
    WriteOutcome outcome = cluster.await(write(lines));
    assertThat(outcome).isInstanceOf(Saved.class);
    cluster.runFor(ofMillis(20));
    return ((Saved) outcome).token();
  }

  List<Backup> imagesOf(SimulatedGroup group) {
    cluster.awaitHealthy();
    cluster.runFor(ofSeconds(1));
    cluster.checkOnlySeqs();
    return group.machines().stream().map(Machine::backup).toList();
  }

  void goBackTo(SimulatedGroup group, List<Backup> images) {
    cluster.runFor(A_MOMENT);
    restartOn(group.machines(), images);
    cluster.runFor(A_WHILE);
  }

  /** Has every partition's takeover go on at once, whatever the primary would say. */
  SimulatedNetwork.Rule agreeInThePrimarysPlace() {
    return drop(
        packet -> {
          Envelope sent = packet.envelope();
          if (!(sent.message() instanceof AskAgreement ask) || sent.from().group().ordersWrites()) {
            return false;
          }
          var yes =
              new Envelope(
                  sent.clusterId(),
                  roster().primary().orElseThrow(),
                  roster().epoch(),
                  new Agreement(ask.id(), true, null));
          world.after(
              ofMillis(1),
              () -> cluster.network().from(yes.from().peer()).send(sent.from().peer(), yes));
          return true;
        });
  }

  void found(Machine asked, String... givenUp) {
    Set<String> names = Set.copyOf(cluster.running().stream().map(Machine::name).toList());
    cluster.await(asked.call(service -> service.foundCluster(names, Set.of(givenUp))));
  }

  /** Flips a byte in the middle of these, which are given as one character each. */
  static void damageInTheLog(Machine machine, String bytes) {
    for (String file : machine.disk().list()) {
      int at = new String(machine.disk().bytes(file), ISO_8859_1).indexOf(bytes);
      if (file.startsWith("log-") && at >= 0) {
        machine.flipByte(file, at + bytes.length() / 2);
      }
    }
  }

  static void restartOn(List<Machine> machines, List<Backup> disks) {
    machines.forEach(Machine::kill);
    for (int i = 0; i < machines.size(); i++) {
      machines.get(i).rollBack(disks.get(i));
      machines.get(i).start();
    }
  }

  /**
   * Has the first partition store {@link #B}, as 0.4.0 could. A share that claims to be the only
   * one passes the builder's checks.
   */
  void misplaceB() {
    Predicate<Packet> real = carrying(Propose.class).and(packet -> packet.envelope().to() != null);
    List<Packet> proposals = watch(real);
    var lost = drop(real);
    var outcome = write(put(A, 1));
    cluster.await("the builder is asked", () -> !proposals.isEmpty());

    Envelope sent = proposals.getFirst().envelope();
    Proposal right = ((Propose) sent.message()).proposal();
    byte[] line = (put(B, 1).replace('\'', '"') + "\n").getBytes(UTF_8);
    var share = new BatchShare(0, 1, line, new int[] {1});
    var entry = new Proposal.Entry(right.entries().getFirst().batchId(), share, false);
    var wrong = new Propose(new Proposal(right.attempt(), right.round(), true, List.of(entry)));
    cluster
        .network()
        .from(p.name())
        .send(builder.name(), new Envelope(sent.clusterId(), sent.from(), sent.epoch(), wrong));
    assertThat(cluster.await(outcome)).isInstanceOf(Saved.class);
    lost.lift();
  }

  static Machine best(SimulatedGroup group) {
    return group.running().stream()
        .max(Comparator.comparing(machine -> machine.store().log().last()))
        .orElseThrow();
  }

  SimulatedGroup groupOf(String id) {
    return cluster.partition(Partitioner.partitionOf(id, 2));
  }

  Optional<Long> stock(String id) {
    try (Snapshot newest = groupOf(id).leader().store().snapshots().newest()) {
      return new Reader().get(newest.index(), id).map(listing -> listing.path("stock").longValue());
    }
  }

  static Predicate<Packet> roundsTo(Machine machine) {
    return sentTo(machine).and(carrying(Deliver.class));
  }

  static Predicate<Packet> delivering(Predicate<Round> chosen) {
    return packet ->
        packet.message() instanceof Deliver(List<Round> rounds, _)
            && rounds.stream().anyMatch(chosen);
  }

  static List<String> idsOf(int partition) {
    return IntStream.range(0, 100)
        .mapToObj(n -> "k" + n)
        .filter(id -> Partitioner.partitionOf(id, 2) == partition)
        .limit(12)
        .toList();
  }

  static String put(String id, int stock) {
    return "{'put':{'id':'%s','stock':%d}}".formatted(id, stock);
  }

  static String sell(String id) {
    return "{'patch':{'id':'%s'},'add':{'stock':-1},'if':{'stock':{'gte':1}}}".formatted(id);
  }
}

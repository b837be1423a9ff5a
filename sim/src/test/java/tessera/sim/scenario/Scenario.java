package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Service;
import tessera.cluster.env.HeartbeatMessage.Probe;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.TakeoverMessage.TakeOver;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedCoordinator;
import tessera.sim.world.SimulatedCoordinator.Call;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.World;
import tessera.store.Store;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/**
 * The cast and the vocabulary of a scripted run. A scenario steers real nodes into one situation,
 * asserts that they are in it, and then asserts the outcome. The cluster's invariants are checked
 * all along.
 *
 * <p>No scenario depends on its seed: {@code -Dseed=N} tries another, and {@code -Dtrace=true}
 * prints the run.
 */
abstract class Scenario implements AutoCloseable {
  /** The id of the write whose fate most scenarios follow. */
  static final String W = "w";

  /** Long enough for any takeover that could happen. */
  static final Duration A_WHILE = ofSeconds(12);

  private static final long SEED = Long.getLong("seed", 1);

  World world = worldOf(SEED);

  Cluster cluster;

  // The first primary, its standbys and a plain replica. They keep these names whatever happens.
  Machine p;
  Machine s1;
  Machine s2;
  Machine s3;
  Machine r;

  private int batches;

  private static World worldOf(long seed) {
    return new World(seed, Boolean.getBoolean("trace") ? System.out::println : null);
  }

  /** Plays a script that starts its own cluster in so many worlds, one after another. */
  void playSeeds(int count, Runnable script) {
    for (long seed = SEED; seed < SEED + count; seed++) {
      world.close();
      world = worldOf(seed);
      batches = 0;
      try {
        script.run();
      } catch (AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
      }
    }
  }

  @AfterEach
  @Override
  public void close() {
    world.close();
  }

  void start(int nodes) {
    start(Layout.of(nodes));
  }

  void start(Layout layout) {
    cluster = Cluster.running(world, adapt(layout));
    cluster.save("first");
    cluster.runFor(ofSeconds(1));
    cluster.awaitHealthy();
    cast();
  }

  Layout adapt(Layout layout) {
    return layout;
  }

  /** The other machines have never run. */
  void startTheFirst(int nodes, int ofMachines) {
    cluster = new Cluster(world, adapt(Layout.of(ofMachines)));
    begin(cluster.machines().subList(0, nodes));
  }

  /** Its nodes read only the formats of 0.6.0, so those never rise. */
  void startOnThePreviousRelease(int nodes) {
    startOn(Formats.PREVIOUS, nodes);
  }

  /** Its nodes read no newer log than this, so that never rises. */
  void startOn(Formats formats, int nodes) {
    startOn(formats, Layout.of(nodes));
  }

  void startOn(Formats formats, Layout layout) {
    cluster = new Cluster(world, layout);
    cluster.coordinator().initialiseWith(formats);
    // The wire's is the previous release's, or no node would heed another.
    var newest =
        new Formats(Formats.PREVIOUS.wire(), formats.log(), formats.segment(), formats.analysis());
    var reads = new Formats.Range(Formats.Range.THIS_RELEASE.oldest(), newest);
    cluster.machines().forEach(each -> each.install(reads));
    begin(cluster.machines());
  }

  /** Its nodes have just been upgraded, and its formats are still those of 0.6.0. */
  void startOnThePreviousFormats(Layout layout) {
    startUpgradedFrom(Formats.PREVIOUS, layout);
  }

  /** Its nodes run this release, and these formats rise a minute after they have started. */
  void startUpgradedFrom(Formats formats, Layout layout) {
    cluster = new Cluster(world, layout);
    cluster.coordinator().initialiseWith(formats);
    begin(cluster.machines());
  }

  private void begin(List<Machine> machines) {
    machines.forEach(Machine::start);
    cluster.awaitHealthy();
    cluster.save("first");
    cluster.runFor(ofSeconds(3));
    cast();
  }

  void cast() {
    p = cluster.primary();
    s1 = cluster.standbys().getFirst();
    s2 = cluster.standbys().getLast();
    s3 = cluster.standbys().size() < 3 ? null : cluster.standbys().get(1);
    r = cluster.replicas().isEmpty() ? null : cluster.replicas().getFirst();
  }

  Limits limits() {
    return cluster.layout().limits();
  }

  Roster roster() {
    return cluster.coordinator().roster();
  }

  // The network.

  SimulatedNetwork.Rule drop(Predicate<Packet> packets) {
    return cluster.network().drop(packets);
  }

  SimulatedNetwork.Rule hold(Predicate<Packet> packets) {
    return cluster.network().hold(packets);
  }

  static Predicate<Packet> logTo(Machine... receivers) {
    return sentTo(receivers).and(carrying(Append.class));
  }

  /** A list that grows with each such packet that is sent from now on. */
  List<Packet> watch(Predicate<Packet> packets) {
    List<Packet> seen = new ArrayList<>();
    cluster
        .network()
        .observe(
            packet -> {
              if (packets.test(packet)) {
                seen.add(packet);
              }
            });
    return seen;
  }

  void awaitSent(String what, Predicate<Packet> packets) {
    List<Packet> seen = watch(packets);
    cluster.await(what, () -> !seen.isEmpty());
  }

  /** Waits for a child to tell its parent that it has synced this much, and for that to arrive. */
  void awaitAck(Machine child, LogPosition position) {
    awaitSent(
        child + " acknowledges " + position,
        sentBy(child)
            .and(
                packet -> packet.message() instanceof Ack ack && !position.isAfter(ack.durable())));
    cluster.runFor(ofMillis(100));
  }

  /** The node to which this one sends its next heartbeat. */
  Machine parentOf(Machine child) {
    List<Packet> seen = watch(sentBy(child).and(Scenario::isHeartbeat));
    cluster.await(child + " sends a heartbeat", () -> !seen.isEmpty());
    return cluster.machine(seen.getFirst().to());
  }

  static boolean isHeartbeat(Packet packet) {
    return packet.message() instanceof Probe probe && probe.report() != null;
  }

  /** The name of each node's parent by its own name, for the nodes that have one and answer. */
  Map<String, String> parents() {
    return cluster.await(cluster.primary().call(Service::cluster)).nodes().stream()
        .filter(node -> node.parent() != null)
        .collect(Collectors.toMap(ClusterStatus.Entry::name, ClusterStatus.Entry::parent));
  }

  /** A replica that takes the log through a relay. There is one among six nodes. */
  Machine leaf() {
    cluster.runFor(ofSeconds(4));
    return cluster.replicas().stream()
        .filter(replica -> !parentOf(replica).equals(cluster.primary()))
        .findFirst()
        .orElseThrow();
  }

  // The coordinator.

  SimulatedCoordinator.Rule impose(Fate fate, Kind kind, Machine... callers) {
    return cluster.coordinator().impose(fate, madeBy(callers).and(call -> call.kind() == kind));
  }

  /** These nodes can neither claim an epoch nor change a group, nor learn that another did. */
  SimulatedCoordinator.Rule cutFromCoordinator(Machine... callers) {
    return cluster.coordinator().impose(Fate.REFUSED, madeBy(callers));
  }

  /** Only this node may change the record. */
  SimulatedCoordinator.Rule reserveRecordFor(Machine chosen) {
    return cluster
        .coordinator()
        .impose(
            Fate.REFUSED, madeBy(chosen).negate().and(call -> call.kind() == Kind.COMPARE_AND_SET));
  }

  /** Gives a fate to this node's attempts to list a group, but not to its claims. */
  SimulatedCoordinator.Rule imposeOnListing(Fate fate, Machine caller) {
    return cluster
        .coordinator()
        .impose(
            fate,
            madeBy(caller)
                .and(call -> call.proposed() != null && call.proposed().candidate() == null));
  }

  private static Predicate<Call> madeBy(Machine... callers) {
    return call -> Stream.of(callers).anyMatch(caller -> caller.name().equals(call.node()));
  }

  // Takeovers.

  /**
   * Asks a node to claim the next epoch, as a primary that hands over does. That skips the checks
   * which only spare the cluster a needless claim: any node must be able to claim at any time.
   */
  void urge(Machine node) {
    Envelope request =
        new Envelope(
            node.store().identity().clusterId(),
            node.self().orElseThrow(),
            node.store().identity().promised(),
            new TakeOver());
    cluster.network().from(node.name()).send(node.name(), request);
  }

  /** Returns once the record holds this node's claim to a new epoch. */
  void claim(Machine node) {
    cluster.await(
        node + " knows the epoch",
        () -> node.store().identity().promised().equals(roster().epoch()));
    Epoch before = roster().epoch();
    urge(node);
    cluster.await(
        node + " claims an epoch",
        () ->
            roster().epoch().isAfter(before)
                && roster().candidate() != null
                && node.is(roster().candidate()));
  }

  void awaitPrimary(Machine node) {
    cluster.await(
        node + " is the primary",
        () ->
            roster().primary().filter(node::is).isPresent()
                && node.store().log().committed().epoch().equals(roster().epoch()));
  }

  void takeOver(Machine node) {
    claim(node);
    awaitPrimary(node);
  }

  /** Even when this node claims, nobody takes over, and it names the nodes that are missing. */
  void assertWaits(Machine candidate, Machine... missing) {
    List<Member> group = roster().members();
    claim(candidate);
    cluster.runFor(A_WHILE);
    assertThat(roster().members()).as("the group, without evidence").isEqualTo(group);
    assertThat(cluster.await(candidate.call(Service::cluster)).waitingFor())
        .containsExactlyInAnyOrderElementsOf(Stream.of(missing).map(Machine::name).toList());
  }

  void recoverWithout(Machine asked, Machine... givenUp) {
    Set<String> names = Stream.of(givenUp).map(Machine::name).collect(Collectors.toSet());
    cluster.await(asked.call(service -> service.forceRecovery(names)));
  }

  /** A plain recovery is refused, whoever is given up. */
  void assertOnlyANewClusterCanGoOn(Machine asked) {
    Roster before = roster();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> recoverWithout(asked, cluster.machines().toArray(Machine[]::new)))
        .withMessageContaining("recover --new-cluster");
    assertThat(roster()).isEqualTo(before);
  }

  /** With every node that runs, once a plain recovery has been refused. */
  void goOnAsANewCluster(Machine asked) {
    assertOnlyANewClusterCanGoOn(asked);
    cluster.runFor(ofSeconds(1));
    Set<String> names = cluster.running().stream().map(Machine::name).collect(Collectors.toSet());
    cluster.await(asked.call(service -> service.foundCluster(names, Set.of())));
  }

  /** A recovery is refused for just these nodes, and succeeds once they are given up. */
  void recoverOnlyWithout(Machine asked, List<Machine> silent) {
    List<String> names = silent.stream().map(Machine::name).sorted().toList();
    Roster before = roster();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> cluster.await(asked.call(Service::forceRecovery)))
        .extracting(Refusal::detail, STRING)
        .startsWith(String.join(" and ", names) + " must answer");
    assertThat(roster()).isEqualTo(before);
    cluster.await(asked.call(service -> service.forceRecovery(Set.copyOf(names))));
  }

  /** Starts these nodes, and gives them time to read the record and the registry. */
  void boot(Machine... machines) {
    Stream.of(machines).forEach(Machine::start);
    cluster.runFor(ofMillis(400));
  }

  // Writes.

  /** Saves {@link #W} on the primary and these standbys, and keeps it from all the others. */
  Token saveOnlyOn(Machine... standbys) {
    drop(carrying(Append.class).and(sentTo(standbys).negate()));
    Token token = cluster.save(W).token();
    LogPosition position = p.store().log().last().position();
    assertThat(cluster.machines())
        .filteredOn(each -> each.isUp() && hasLogged(each, position))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(Stream.of(p), Stream.of(standbys)).toList());
    return token;
  }

  /** Repeats a write until it is acknowledged, and gives the time that that took. */
  Duration timeToSave(Machine through, String id) {
    long startNanos = world.nanos();
    while (!(cluster.await(cluster.put(through, id)) instanceof Saved)) {
      if (world.nanos() - startNanos > Cluster.PATIENCE.toNanos()) {
        throw cluster.stuck("writes have not come back");
      }
    }
    return Duration.ofNanos(world.nanos() - startNanos);
  }

  /** A write that the primary has logged, and may never answer. */
  record Pending(LogPosition position, CompletableFuture<WriteOutcome> outcome) {
    boolean isSaved() {
      return outcome.getNow(null) instanceof Saved;
    }
  }

  Pending log(String id) {
    LogPosition before = p.store().log().last().position();
    CompletableFuture<WriteOutcome> outcome = cluster.put(p, id);
    cluster.await(p + " logs " + id, () -> hasLoggedAfter(p, before, Edit.Commit.class));
    return new Pending(p.store().log().last().position(), outcome);
  }

  static boolean hasLogged(Machine machine, LogPosition position) {
    return !position.isAfter(machine.store().log().last().position());
  }

  static boolean hasSynced(Machine machine, LogPosition position) {
    return !position.isAfter(machine.store().log().durable());
  }

  static boolean hasLoggedAfter(Machine machine, LogPosition after, Class<? extends Edit> kind) {
    return recordsAfter(machine, after).anyMatch(record -> kind.isInstance(record.edit()));
  }

  static Stream<LogRecord> recordsAfter(Machine machine, LogPosition after) {
    Store store = machine.store();
    return LongStream.rangeClosed(after.value() + 1, store.log().last().position().value())
        .mapToObj(position -> store.log().read(new LogPosition(position)));
  }

  /** Saves a hundred new listings. A few such batches make a merge with a file of its own. */
  Token saveBatch() {
    String prefix = "batch" + ++batches;
    byte[] body =
        IntStream.range(0, 100)
            .mapToObj(
                i -> "{\"put\":{\"id\":\"%s-%d\",\"title\":\"kettle %d\"}}".formatted(prefix, i, i))
            .collect(Collectors.joining("\n"))
            .getBytes(UTF_8);
    WriteOutcome outcome = cluster.await(cluster.primary().call(node -> node.write(body, null)));
    assertThat(outcome).as("the outcome of a batch").isInstanceOf(Saved.class);
    return ((Saved) outcome).token();
  }

  /** Saves about 7 MB, once compressed. */
  void saveLongListings(int batch) {
    var random = new Random(batch);
    String body =
        IntStream.range(0, 500)
            .mapToObj(
                i ->
                    "{\"put\":{\"id\":\"long%d-%d\",\"picture\":\"%s\"}}"
                        .formatted(batch, i, HexFormat.of().formatHex(noise(random))))
            .collect(Collectors.joining("\n"));
    WriteOutcome outcome = cluster.await(p.call(node -> node.write(body.getBytes(UTF_8), null)));
    assertThat(outcome).isInstanceOf(Saved.class);
    cluster.runFor(ofMillis(200));
  }

  private static byte[] noise(Random random) {
    byte[] bytes = new byte[14_000];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Saves five batches a second. */
  void writeFor(Duration time) {
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
      saveBatch();
      cluster.runFor(ofMillis(200));
    }
  }

  static Code refusalOf(WriteOutcome outcome) {
    assertThat(outcome).isInstanceOf(Refused.class);
    return ((Refused) outcome).code();
  }

  // Reads.

  static ReadConsistency after(Token token) {
    return new ReadConsistency(List.of(token), OptionalLong.empty(), false, ofMillis(100));
  }

  static ReadConsistency at(Token snapshot) {
    return new ReadConsistency(List.of(), OptionalLong.of(snapshot.seq()), false, ofMillis(100));
  }

  /** The code with which a node refuses a read, or nothing if it serves it. */
  Optional<Code> refusalOf(Machine machine, ReadConsistency terms) {
    try {
      cluster.read(machine, terms).close();
      return Optional.empty();
    } catch (Refusal refusal) {
      return Optional.of(refusal.code());
    }
  }

  // Endings.

  /** Ends every fault, and requires the cluster to become whole and to take a write. */
  void recover() {
    cluster.heal();
    for (Machine machine : cluster.machines()) {
      machine.start();
      machine.loop().resume();
      Stream.of(Lane.values()).forEach(machine.loop()::unstall);
    }
    cluster.awaitHealthy();
    cluster.runFor(ofSeconds(1));
    saveBatch();
    cluster.awaitHealthy();
  }

  void assertRecoversWith(String id) {
    recover();
    assertThat(cluster.machines())
        .as("holders of %s", id)
        .allMatch(each -> cluster.holds(each, id));
  }

  void assertRecoversWithout(String id) {
    recover();
    assertThat(cluster.machines())
        .as("holders of %s", id)
        .noneMatch(each -> cluster.holds(each, id));
  }
}

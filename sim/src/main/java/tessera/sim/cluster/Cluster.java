package tessera.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.Message;
import tessera.cluster.env.NodeSettings;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Group;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.group.Source;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.sim.probe.Reader;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedCoordinator;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.Violation;
import tessera.sim.world.World;
import tessera.store.Store;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.id.GroupId;
import tessera.store.id.Lineage;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;
import tessera.verify.history.History;

/**
 * Machines named n1, n2, ..., their network and their coordinator. A scenario reads:
 *
 * <pre>{@code
 * Cluster cluster = Cluster.running(world, Layout.of(4));
 * Machine primary = cluster.primary();
 * Machine behind = cluster.standbys().getFirst();
 * cluster.network().drop(sentBy(primary).and(sentTo(behind)));
 * cluster.save("kettle");
 * primary.cutPower();
 * cluster.awaitPrimaryOtherThan(primary);
 * assertThat(cluster.holds(cluster.primary(), "kettle")).isTrue();
 * }</pre>
 */
public final class Cluster {

  /** How long anything that should happen may take. */
  public static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final long CLUSTER_ID = 7;
  private static final Duration POLL = Duration.ofMillis(50);

  private final World world;
  private final Layout layout;
  private OneOrderOfRounds rounds;
  private final SimulatedNetwork network;
  private final SimulatedCoordinator coordinator;
  private OneHistory history;
  private final Map<SimulatedGroup, OneHistory> partitionHistories = new LinkedHashMap<>();
  private long clusterId;
  private final String namePrefix;
  private @Nullable Cluster partner;
  private final OneOwner owner;
  private final SeqJumpsOnlyInDoubt doubts = new SeqJumpsOnlyInDoubt(this);

  private final OneSchema schemas;
  private final OneThesaurus synonyms;
  private final OneFloor floors;
  private final ServesWithinLag lag;
  private final OneStatePerSeq states;
  private final List<SimulatedGroup> groups = new ArrayList<>();
  private final List<Machine> machines = new ArrayList<>();
  private final Map<Machine, SimulatedGroup> groupsByMachine = new HashMap<>();
  private final Invariants invariants = new Invariants();
  private final Standings standings;
  private boolean isWithinFaultModel = true;
  private final List<Limits> limitsAsked;

  /** A cluster just after {@code init}, with no node started. */
  public Cluster(World world, Layout layout) {
    this(world, layout, null, 0);
  }

  /** A follower shares its source's network, and the invariants of their one history. */
  private Cluster(World world, Layout layout, @Nullable Cluster source, int number) {
    this.world = world;
    this.layout = layout;
    partner = source;
    clusterId = CLUSTER_ID + number;
    namePrefix = number == 0 ? "n" : Character.toString('e' + number).replace("n", "z");
    owner = source == null ? new OneOwner(this) : source.owner;
    schemas = source == null ? new OneSchema(this) : source.schemas;
    synonyms = source == null ? new OneThesaurus(this) : source.synonyms;
    floors = source == null ? new OneFloor(this) : source.floors;
    lag = source == null ? new ServesWithinLag(this) : source.lag;
    states = source == null ? new OneStatePerSeq(this) : source.states;
    standings = source == null ? new Standings() : source.standings;
    limitsAsked = source == null ? new ArrayList<>() : source.limitsAsked;
    limitsAsked.add(layout.limits());
    Config config = new Config(layout.schema().toJson(), layout.limits());
    GroupId first = GroupId.primaryOf(layout.partitions());
    network = source == null ? new SimulatedNetwork(world) : source.network;
    coordinator =
        new SimulatedCoordinator(
            world,
            new ClusterRecord(clusterId, config, Roster.INITIAL)
                .following(source == null ? null : source.asSource())
                .forGroup(first));
    for (GroupId group : first.allGroups()) {
      groups.add(new SimulatedGroup(this, group));
      for (int i = 0; i < layout.nodes(); i++) {
        addMachine(group);
      }
    }
    history = new OneHistory(this);
    watchThisCluster(invariants.within(primaryGroup(), history));
    groups.forEach(
        group ->
            invariants.addFirst(
                invariants.within(group, new PassedPrimaryIsIdle(this, group.id()))));
    rounds = new OneOrderOfRounds(this);
    if (source == null) {
      watchThisCluster(rounds);
    }
    invariants.add(invariants.within(primaryGroup(), doubts));
    invariants.add(schemas);
    invariants.add(synonyms);
    invariants.add(floors);
    watchDurability(primaryGroup(), history);
    for (SimulatedGroup partition : groups.subList(1, groups.size())) {
      OneHistory own = new OneHistory(this);
      partitionHistories.put(partition, own);
      watchThisCluster(invariants.within(partition, own));
      watchDurability(partition, own);
      invariants.add(invariants.within(partition, new SeqJumpsOnlyInDoubt(this)));
      coordinator.observe(
          partition.id(), roster -> check(clusterId, partition, each -> each.afterRoster(roster)));
    }
    watchThisCluster(lag);
    invariants.add(states);
    groups.forEach(group -> invariants.add(invariants.within(group, new PinsExpire(this))));
    invariants.add(new FailedSyncIsFatal(this));
    groups.forEach(
        group -> invariants.add(invariants.within(group, new Milestones(this, group.id()))));
    coordinator.observe(this::afterRoster);
    coordinator.observeShelved(this::afterShelvedRecord);
  }

  /** Machines f1, f2, ... just after {@code init --follow}, with no node started. */
  public Cluster newFollower(Layout own) {
    var follower = new Cluster(world, own, this, 1);
    invariants.add(owner);
    follower.invariants.add(owner);
    partner = follower;
    return follower;
  }

  /** Machines g1, g2, ... The first follower stays this cluster's partner. */
  public Cluster newSecondFollower(Layout own) {
    var follower = new Cluster(world, own, this, 2);
    owner.expectAThirdCluster();
    follower.invariants.add(owner);
    return follower;
  }

  /** One of many followers in a chain, each with a number of its own from 1 to 20. */
  public Cluster newLink(Layout own, int number) {
    var follower = new Cluster(world, own, this, number);
    owner.expectAnyNumberOfClusters();
    follower.expectForcedPromotion();
    follower.invariants.add(owner);
    if (number == 1) {
      invariants.add(owner);
    }
    return follower;
  }

  /** The same as {@link #leaveFaultModel}, but a timeline must still have one owner. */
  public void checkOnlyOwners() {
    leaveFaultModel();
    invariants.add(owner);
  }

  /** Stops checking what holds only while it and its partner have one history. */
  public void expectForcedPromotion() {
    List<Invariant> shared = List.of(schemas, synonyms, floors, lag);
    withPartner().forEach(each -> each.invariants.keepOnly(Predicate.not(shared::contains)));
  }

  /** Whether any of its nodes has logged that its partner has taken its place by force. */
  public boolean isDeposed() {
    return running().stream()
        .anyMatch(each -> each.store().lineage().role() == Lineage.Role.DEPOSED);
  }

  /** Itself, and its follower or its source. */
  public List<Cluster> withPartner() {
    return partner == null ? List.of(this) : List.of(this, partner);
  }

  private Source asSource() {
    return new Source(
        clusterId,
        running().stream()
            .filter(Machine::isServing)
            .mapToLong(each -> each.store().historyId())
            .findFirst()
            .orElse(clusterId),
        layout.partitions(),
        primaryGroup().machines().stream()
            .filter(each -> each.isUp() || running().isEmpty())
            .map(Machine::name)
            .toList());
  }

  private void addMachine(GroupId group) {
    int number = machines.size() + 1;
    String name = namePrefix + number;
    String zone = layout.zones() == 1 ? "" : "zone" + number % layout.zones();
    var settings =
        new NodeSettings(
            name,
            name,
            name,
            zone,
            layout.tuning(),
            Formats.Range.THIS_RELEASE,
            OptionalInt.of(group.partition()));
    machines.add(new Machine(this, settings));
    groupsByMachine.put(machines.getLast(), group(group));
  }

  private void watchDurability(SimulatedGroup group, OneHistory ofGroup) {
    watchThisCluster(invariants.within(group, new CommittedIsDurable(this, ofGroup)));
    watchThisCluster(invariants.within(group, new SyncedIsKept(this, ofGroup)));
    watchThisCluster(invariants.within(group, new LogOutlastsItsCopying(this, ofGroup)));
  }

  private void watchThisCluster(Invariant invariant) {
    invariants.addFor(clusterId, invariant);
  }

  /** The nodes of a cluster that has been replaced are still held to its own history. */
  private void afterRoster(Roster roster) {
    long recorded = coordinator.current().record().clusterId();
    if (recorded != clusterId) {
      clusterId = recorded;
      history = history.ofNewCluster();
      partitionHistories.replaceAll((_, own) -> own.ofNewCluster());
      rounds = rounds.ofNewCluster();
      if (isWithinFaultModel) {
        watchThisCluster(invariants.within(primaryGroup(), history));
        watchThisCluster(rounds);
        partitionHistories.forEach(
            (partition, own) -> {
              watchThisCluster(invariants.within(partition, own));
              watchDurability(partition, own);
            });
        watchDurability(primaryGroup(), history);
        watchThisCluster(new ServesWithinLag(this));
      }
    }
    check(clusterId, primaryGroup(), invariant -> invariant.afterRoster(roster));
  }

  /** A partition goes on until it hears that its cluster has been replaced. */
  private void afterShelvedRecord(ClusterRecord record) {
    check(
        record.clusterId(),
        partition(record.group().partition()),
        invariant -> {
          if (invariants.isForOneCluster(invariant)) {
            invariant.afterRoster(record.roster());
          }
        });
  }

  private void check(long ofCluster, SimulatedGroup group, Consumer<Invariant> step) {
    standings.noteMove();
    watching(ofCluster, group).all().forEach(step);
  }

  /** A node that has joined no cluster yet counts as one of the newest. */
  private Invariants.Watching watching(long ofCluster, SimulatedGroup group) {
    return invariants.watching(ofCluster == 0 ? clusterId : ofCluster, group);
  }

  /** Stops checking all but that a cluster id and a seq name one state, to show just that. */
  public void checkOnlySeqs() {
    isWithinFaultModel = false;
    invariants.keepOnly(OneStatePerSeq.class::isInstance);
  }

  /** Starts every node, and returns once the cluster {@linkplain #isHealthy is healthy}. */
  public static Cluster running(World world, Layout layout) {
    Cluster cluster = new Cluster(world, layout);
    cluster.machines.forEach(Machine::start);
    cluster.awaitHealthy();
    return cluster;
  }

  public World world() {
    return world;
  }

  public Layout layout() {
    return layout;
  }

  public SimulatedNetwork network() {
    return network;
  }

  public SimulatedCoordinator coordinator() {
    return coordinator;
  }

  public List<Machine> machines() {
    return List.copyOf(machines);
  }

  /** The machines whose process is up and not paused. */
  public List<Machine> running() {
    return machines.stream().filter(Machine::isRunning).toList();
  }

  public Machine machine(String name) {
    return machines.stream().filter(each -> each.name().equals(name)).findFirst().orElseThrow();
  }

  /** The one that has this very run, or else the one at its address. */
  public Machine machine(Member member) {
    return machines.stream()
        .filter(each -> each.is(member))
        .findFirst()
        .orElseGet(() -> machine(member.peer().isEmpty() ? member.name() : member.peer()));
  }

  /** The primary's group, and then each partition's if there are several. */
  public List<SimulatedGroup> groups() {
    return List.copyOf(groups);
  }

  public SimulatedGroup group(GroupId id) {
    return groups.get(id.isPartitioned() ? id.partition() + 1 : 0);
  }

  /** The group that its node last joined, or else the one that it is meant for. */
  public SimulatedGroup groupOf(Machine machine) {
    return Objects.requireNonNull(groupsByMachine.get(machine));
  }

  /** The one that the methods below are about, unless they say otherwise. */
  public SimulatedGroup primaryGroup() {
    return groups.getFirst();
  }

  public SimulatedGroup drawGroup(Dice dice) {
    return groups.size() == 1 ? primaryGroup() : dice.pick(groups);
  }

  public SimulatedGroup partition(int partition) {
    return group(primaryGroup().id().withPartition(partition));
  }

  /** The group in the coordinator's record. */
  public Optional<Group> group() {
    return Optional.ofNullable(coordinator.roster().group());
  }

  /** The primary in the coordinator's record, whether or not it lives. */
  public Machine primary() {
    return machine(group().orElseThrow().primary());
  }

  /** The standbys in the coordinator's record. */
  public List<Machine> standbys() {
    return group().orElseThrow().standbys().stream().map(this::machine).toList();
  }

  /** The machines outside the group. */
  public List<Machine> replicas() {
    List<Machine> listed = coordinator.roster().members().stream().map(this::machine).toList();
    return primaryGroup().machines().stream().filter(each -> !listed.contains(each)).toList();
  }

  public static Predicate<Packet> sentBy(Machine... senders) {
    List<String> names = List.of(senders).stream().map(Machine::name).toList();
    return packet -> names.contains(packet.from());
  }

  public static Predicate<Packet> sentTo(Machine... receivers) {
    List<String> names = List.of(receivers).stream().map(Machine::name).toList();
    return packet -> names.contains(packet.to());
  }

  /** Packets between these machines and the others, either way. */
  public static Predicate<Packet> around(Machine... side) {
    Predicate<Packet> leaves = sentBy(side);
    Predicate<Packet> enters = sentTo(side);
    return packet -> leaves.test(packet) != enters.test(packet);
  }

  public static Predicate<Packet> carrying(Class<? extends Message> kind) {
    return packet -> kind.isInstance(packet.message());
  }

  public static Predicate<Packet> onChannel(Message.Channel channel) {
    return packet -> packet.message().channel() == channel;
  }

  /** Ends every fault of the network and the coordinator. */
  public void heal() {
    world.note(() -> "*** the network and the coordinator heal");
    network.liftAll();
    coordinator.liftAll();
  }

  /** Stops checking the invariants, for a scenario that loses a committed record on purpose. */
  public void leaveFaultModel() {
    isWithinFaultModel = false;
    invariants.keepOnly(Milestones.class::isInstance);
  }

  public void runFor(Duration time) {
    world.runFor(time);
  }

  /** Stops at the very event that makes the condition hold. Fails if none does. */
  public void await(String what, BooleanSupplier condition) {
    if (!world.runUntil(condition, PATIENCE)) {
      throw stuck("waited in vain until " + what);
    }
  }

  /** How often a node's log, state or role has moved, or a roster has. */
  public long moves() {
    return standings.moves();
  }

  /** Gives the answer, or throws the {@link Refusal} that came in its place. */
  public <T> T await(CompletableFuture<T> answer) {
    await("a node answers", answer::isDone);
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Refusal refusal ? refusal : e;
    }
  }

  public void awaitPrimaryOtherThan(Machine former) {
    await(
        "a primary other than " + former + " serves",
        () -> !primary().equals(former) && primary().isServing());
  }

  public void awaitHealthy() {
    for (long waited = 0; !isHealthy(); waited += POLL.toNanos()) {
      if (waited > PATIENCE.toNanos()) {
        throw stuck("the cluster did not become healthy");
      }
      world.runFor(POLL);
    }
  }

  /** Whether every group {@linkplain SimulatedGroup#isHealthy is healthy}, at the same seq. */
  public boolean isHealthy() {
    if (partner != null && (isRetired() || isDeposed())) {
      return true;
    }
    return groups.stream().allMatch(SimulatedGroup::isHealthy)
        && groups.stream()
                .map(each -> each.leader().store().snapshots().newestSeq())
                .distinct()
                .count()
            == 1;
  }

  /** Whether a follower of another layout has taken over, so that this one serves no more reads. */
  public boolean isRetired() {
    return partner != null
        && clusterId == CLUSTER_ID
        && partner.layout.partitions() != layout.partitions()
        && partner.running().stream()
            .map(machine -> machine.store().lineage())
            .anyMatch(lineage -> lineage.takesWrites() && lineage.timeline() > 0);
  }

  /** Whether a machine that is up belongs to a cluster which another has replaced. */
  public boolean isLeftBehind(Machine machine) {
    return machine.store().identity().clusterId() != 0
        && machine.store().identity().clusterId() != clusterId;
  }

  /** Starts to put a listing with this id, through this machine, with the id as its key. */
  public CompletableFuture<WriteOutcome> put(Machine through, String id) {
    byte[] body = "{\"put\":{\"id\":\"%s\"}}".formatted(id).getBytes(UTF_8);
    return through.call(service -> service.write(body, id));
  }

  /** Puts a listing through the primary, and fails unless the first try is acknowledged. */
  public Saved save(String id) {
    WriteOutcome outcome = await(put(primary(), id));
    if (outcome instanceof Saved saved) {
      return saved;
    }
    throw stuck("the write of " + id + " got " + outcome);
  }

  /** Starts to set all the limits, through this machine. */
  public CompletableFuture<WriteOutcome> setLimits(Machine through, Limits limits) {
    limitsAsked.add(limits);
    var change =
        new ConfigChange.SetLimits(
            limits.maxLag(), limits.pinLease(), limits.maxPinAge(), limits.maxPinnedBytes(), null);
    return through.call(service -> service.reconfigure(change));
  }

  /** Starts to add fields, given as {@code fields} in a schema file, through this machine. */
  public CompletableFuture<WriteOutcome> addFields(Machine through, String definitions) {
    return through.call(service -> service.reconfigure(new ConfigChange.AddFields(definitions)));
  }

  /** Starts a re-index, given as the API takes it, through this machine. */
  public CompletableFuture<WriteOutcome> reindex(Machine through, String changes) {
    return through.call(service -> service.reconfigure(new ConfigChange.Reindex(changes)));
  }

  public CompletableFuture<WriteOutcome> setSynonyms(Machine through, String rules, long ifSince) {
    return through.call(
        service -> service.reconfigure(new ConfigChange.SetSynonyms(rules, ifSince)));
  }

  /**
   * Tells a checker's history which lag limits and formats were in force, and which seqs they took.
   */
  public void addSettingsTo(History clients) {
    history.earlierFormats().ifPresent(clients::add);
    lag.limits().forEach(clients::add);
    withPartner().stream()
        .flatMap(each -> each.history.lagSeqs().stream())
        .distinct()
        .forEach(seq -> clients.add(new History.LagChange(seq)));
  }

  public List<History.SeqJump> seqJumps() {
    return Stream.of(rounds.seqJumps(), doubts.jumps(), jumpsSinceAPromotion())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** No invariant follows the seqs across a promotion, but only a doubt may have made them jump. */
  private List<History.SeqJump> jumpsSinceAPromotion() {
    List<History.SeqJump> jumps = new ArrayList<>();
    if (partner != null && world.coverage().of("claims in doubt") > 0) {
      for (Machine machine :
          Stream.concat(running().stream(), partner.running().stream()).toList()) {
        if (machine.store().config().isPresent() && machine.store().lineage().timeline() > 0) {
          try (Snapshot newest = machine.store().snapshots().newest()) {
            newest.manifest().orElseThrow().history().givenUp().stream()
                .map(range -> new History.SeqJump(range.firstSeq() - 1, range.lastSeq() + 1))
                .forEach(jumps::add);
          }
        }
      }
    }
    return jumps;
  }

  /** Each rise of the version floor that a node has committed. */
  public List<History.FloorChange> floorChanges() {
    return floors.changes();
  }

  /** The rules of each change of synonyms that a node has committed, under the seq that it took. */
  public NavigableMap<Long, String> synonymChanges() {
    return synonyms.changes();
  }

  /** Each later schema that a node has committed, under the seq that it took. */
  public Map<Long, Schema> schemaChanges() {
    return schemas.changes();
  }

  /** The first limits, and all that may have been in force since. */
  public List<Limits> limitsAsked() {
    return List.copyOf(limitsAsked);
  }

  /** Pins a snapshot, which the caller closes, or throws the {@link Refusal}. */
  public Snapshot read(Machine machine, ReadConsistency terms) {
    return await(machine.call(service -> service.read(terms)));
  }

  /** Whether the machine's newest snapshot has this listing, even if it would not serve it. */
  public boolean holds(Machine machine, String id) {
    try (Snapshot snapshot = machine.store().snapshots().newest()) {
      return new Reader().get(snapshot.index(), id).isPresent();
    }
  }

  /** Whether a forced recovery gave this write up; empty in the few cases that are not known. */
  public Optional<Boolean> wasGivenUp(Token token) {
    return history.wasGivenUp(token, token.clusterId() != clusterId);
  }

  /** A failure that shows where every node stands. */
  public Violation stuck(String problem) {
    return new Violation(
        "%s%n  %s",
        problem, withPartner().stream().map(Cluster::describe).collect(Collectors.joining("\n  ")));
  }

  private String describe() {
    return Stream.concat(
            groups.stream().map(each -> coordinator.describe(each.id())),
            machines.stream().map(Machine::describe))
        .collect(Collectors.joining("\n  "));
  }

  void taskInterrupted(Machine machine) {
    check(
        machine.store().identity().clusterId(),
        groupOf(machine),
        invariant -> invariant.taskInterrupted(machine));
  }

  void afterConfig(Machine machine, Config config) {
    check(
        machine.store().identity().clusterId(), groupOf(machine), each -> each.afterConfig(config));
  }

  void afterTask(Machine machine) {
    Store store = machine.store();
    boolean isNews = standings.takeNews(machine);
    if (isNews && store.identity().clusterId() != 0) {
      groupsByMachine.put(machine, group(store.identity().groupId()));
    }
    boolean hasOwnConfig = store.lineage().role() == Lineage.Role.COPYING;
    var watching = watching(store.identity().clusterId(), groupOf(machine));
    for (Invariant invariant : isNews ? watching.all() : watching.ofEveryTask()) {
      if (!hasOwnConfig || !List.of(schemas, synonyms, floors).contains(invariant)) {
        invariant.afterTask(machine);
      }
    }
  }
}

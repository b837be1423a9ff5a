package tessera.sim.chaos;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.api.Service;
import tessera.sim.client.Ledger;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.UniqueNames;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.World;
import tessera.store.id.Lineage;
import tessera.store.id.Succession;

/**
 * One seed on a chain of clusters. Under writes and restarts, operators add followers of any
 * layout, promote them as planned or by force, found new clusters, and try to salvage those that
 * follow. After each step one cluster must take the writes, and have just those that it says it
 * has.
 */
public final class ChainSimulation {
  public static final List<String> REQUIRED_COVERAGE =
      List.of(
          "planned promotions",
          "changes of layout",
          "forced promotions",
          "followers forced side by side",
          "heirs given up",
          "new clusters",
          "salvages of a follower",
          "writes lost in a disaster");

  private static final List<Integer> PARTITIONS = List.of(1, 1, 1, 2);
  private static final Set<String> EVERYTHING = Set.of("checkpoint", "log", "catalogue");

  private final World world;
  private final Dice dice;
  private final Ledger ledger;

  /** The last seq that the owner has of each earlier history. */
  private final Map<Long, Long> inherited = new HashMap<>();

  /** Those that copy the owner. */
  private final List<Cluster> followers = new ArrayList<>();

  /** Those that clients use, and that faults strike. */
  private final List<Cluster> inUse = new ArrayList<>();

  private UniqueNames names = new UniqueNames();
  private Cluster owner;
  private int links;
  private boolean isCalm;

  private ChainSimulation(World world) {
    this.world = world;
    this.dice = world.dice().fork();
    this.owner = Cluster.running(world, layoutOf(dice.pick(PARTITIONS)));
    this.inUse.add(owner);
    this.ledger = new Ledger(world, () -> isCalm ? List.of() : inUse);
  }

  public static void run(World world) {
    new ChainSimulation(world).run();
  }

  private void run() {
    restartSoon();
    for (int steps = dice.between(3, 6); steps > 0; steps--) {
      isCalm = false;
      runFor(dice.millis(500, 2_500));
      switch (dice.nextInt(7)) {
        case 0, 1, 2 -> promoteAsPlanned();
        case 3, 4 -> loseTheOwner();
        case 5 -> foundANewCluster();
        default -> salvageAFollower();
      }
      isCalm = false;
      runFor(dice.millis(500, 2_500));
      check();
    }
    ledger.stop();
  }

  private Layout layoutOf(int partitions) {
    return Layout.of(partitions == 1 ? 3 : 2).withPartitions(partitions);
  }

  private void restartSoon() {
    world.after(
        dice.millis(2_000, 15_000),
        () -> {
          Machine node = dice.pick(dice.pick(inUse).machines());
          if (!isCalm && node.isRunning()) {
            node.restart();
          }
          restartSoon();
        });
  }

  /** They have then had the time to hear of each other. */
  private void haveFollowers(int count) {
    while (followers.size() < count) {
      await("the owner serves", () -> owner.machines().stream().anyMatch(Machine::isServing));
      int own = owner.layout().partitions();
      Cluster follower =
          owner.newLink(layoutOf(dice.chance(0.7) ? own : dice.pick(PARTITIONS)), ++links);
      owner.network().setDistance(around(follower), dice.millis(1, 15));
      follower.machines().forEach(Machine::start);
      followers.add(follower);
      inUse.add(follower);
    }
    await(
        "the followers serve",
        () ->
            followers.stream().allMatch(it -> it.machines().stream().allMatch(Machine::isServing)));
    runFor(ofSeconds(3));
  }

  private void promoteAsPlanned() {
    haveFollowers(dice.between(1, 2));
    Cluster heir = dice.pick(followers);
    world.note(() -> "*** %s is promoted as planned".formatted(nameOf(heir)));
    insist(heir, Service::promote, () -> takesWrites(heir));
    world.coverage().count("planned promotions");
    Cluster old = owner;
    List<Cluster> stranded = followers.stream().filter(it -> !it.equals(heir)).toList();
    crown(heir);
    if (old.layout().partitions() == heir.layout().partitions()) {
      followers.add(old);
    }
    if (!stranded.isEmpty()) {
      tryToForce(stranded.getFirst());
    }
    retireTheRest();
  }

  private void tryToForce(Cluster stranded) {
    long heirId = idOf(owner);
    await(
        "a stranded follower knows of the heir",
        () ->
            stranded.running().stream()
                .allMatch(
                    it ->
                        it.store()
                            .identity()
                            .otherOwner()
                            .filter(other -> other.ownerId() == heirId)
                            .isPresent()));
    ask(stranded, node -> node.promote(PromotionTerms.ACCEPT_DATA_LOSS));
    if (takesWrites(stranded)) {
      throw stranded.stuck("a follower was forced past an heir that it knew of");
    }
    if (dice.chance(0.4)) {
      insist(
          stranded,
          node -> node.promote(PromotionTerms.ACCEPT_DATA_LOSS, OptionalLong.of(heirId)),
          () -> takesWrites(stranded));
      world.coverage().count("heirs given up");
      awaitOneOwner();
    }
  }

  private void loseTheOwner() {
    haveFollowers(dice.between(1, 2));
    Cluster lost = owner;
    List<SimulatedNetwork.Rule> cuts = new ArrayList<>();
    world.note(() -> "*** %s is lost".formatted(nameOf(lost)));
    cuts.add(lost.network().drop(around(lost)));
    boolean losesPower = dice.chance(0.5);
    if (losesPower) {
      lost.running().forEach(Machine::cutPower);
    }
    boolean areApart = followers.size() > 1 && dice.chance(0.6);
    if (areApart) {
      cuts.add(lost.network().drop(around(followers.getFirst())));
      world.coverage().count("followers forced side by side");
    }
    for (Cluster each : areApart ? followers : List.of(dice.pick(followers))) {
      insist(each, node -> node.promote(PromotionTerms.ACCEPT_DATA_LOSS), () -> takesWrites(each));
      world.coverage().count("forced promotions");
    }
    runFor(dice.millis(500, 3_000));
    cuts.forEach(SimulatedNetwork.Rule::lift);
    if (losesPower && dice.chance(0.3)) {
      inUse.remove(lost);
      await(
          "the followers have met",
          () -> inUse.stream().filter(it -> !it.isDeposed()).count() == 1);
      Cluster winner = inUse.stream().filter(it -> !it.isDeposed()).findAny().orElseThrow();
      insist(winner, node -> node.promote(PromotionTerms.SOURCE_IS_GONE), () -> hasNoRival(winner));
    } else if (losesPower) {
      lost.machines().forEach(Machine::start);
    }
    awaitOneOwner();
    retireTheRest();
  }

  private void awaitOneOwner() {
    await(
        "one cluster has deposed all others",
        () -> {
          List<Cluster> left = inUse.stream().filter(it -> !it.isDeposed()).toList();
          return left.size() == 1 && hasNoRival(left.getFirst());
        });
    Cluster winner = inUse.stream().filter(it -> !it.isDeposed()).findAny().orElseThrow();
    Succession last = lineagesOf(winner).findAny().orElseThrow().succession();
    inherited.put(last.parentId(), last.sharedSeq());
    inUse.stream()
        .filter(Cluster::isDeposed)
        .flatMap(ChainSimulation::lineagesOf)
        .map(Lineage::historyId)
        .filter(id -> !inherited.containsKey(id))
        .forEach(ledger::expectForeignTokensOf);
    crown(winner);
  }

  /** Its coordinators and one disk are lost, and the other disks have every write. */
  private void foundANewCluster() {
    if (owner.layout().partitions() > 1) {
      return;
    }
    followers.clear();
    retireTheRest();
    check();
    long before = owner.primary().store().historyId();
    world.note(() -> "*** %s goes on as a new cluster".formatted(nameOf(owner)));
    // Until its first record, the new cluster has the old one's place in the history.
    owner.leaveFaultModel();
    Machine emptied = dice.pick(owner.standbys());
    owner.machines().forEach(Machine::kill);
    emptied.wipe();
    owner.coordinator().loseAll();
    owner.machines().forEach(Machine::start);
    runFor(ofSeconds(3));
    Set<String> all = owner.machines().stream().map(Machine::name).collect(Collectors.toSet());
    insist(
        owner,
        node -> node.foundCluster(all, Set.of()),
        () ->
            owner.machines().stream()
                .allMatch(it -> it.isServing() && it.store().historyId() != before));
    owner.checkOnlyOwners();
    inherited.put(before, Long.MAX_VALUE);
    world.coverage().count("new clusters");
  }

  /**
   * It has lost its coordinators and its checkpoints, and its operator gives up all that is asked.
   */
  private void salvageAFollower() {
    haveFollowers(1);
    Cluster side = dice.pick(followers);
    if (side.layout().partitions() > 1) {
      return;
    }
    check();
    world.note(() -> "*** %s is salvaged".formatted(nameOf(side)));
    side.checkOnlyOwners();
    side.machines().forEach(Machine::kill);
    side.coordinator().loseAll();
    side.machines().forEach(Machine::start);
    await("the record is written again", () -> side.group().isPresent());
    side.machines().forEach(Machine::kill);
    for (Machine node : side.machines()) {
      node.disk().list().stream()
          .filter(name -> name.startsWith("checkpoint-"))
          .toList()
          .forEach(node.disk()::delete);
    }
    side.machines().forEach(Machine::start);
    runFor(ofSeconds(5));
    for (Machine node : side.machines()) {
      CompletableFuture<String> answer = node.call(it -> it.forceRecovery(EVERYTHING));
      await("the recovery has ended", answer::isDone);
    }
    runFor(ofSeconds(2));
    if (takesWrites(side)) {
      throw side.stuck("a salvage has made a second owner");
    }
    world.coverage().count("salvages of a follower");
    followers.remove(side);
    retireTheRest();
  }

  private void crown(Cluster next) {
    if (next.layout().partitions() != owner.layout().partitions()) {
      names = new UniqueNames();
      world.coverage().count("changes of layout");
    }
    owner = next;
    followers.clear();
  }

  /** As the manual says: those that no longer copy the owner are stopped and removed. */
  private void retireTheRest() {
    for (Cluster gone : List.copyOf(inUse)) {
      if (!gone.equals(owner) && !followers.contains(gone)) {
        long id = idOf(gone);
        inUse.remove(gone);
        gone.running().forEach(Machine::cutPower);
        insist(
            owner,
            node -> node.removeCluster(id),
            () -> owner.running().stream().noneMatch(it -> awaits(it, id)));
      }
    }
  }

  private static boolean awaits(Machine node, long clusterId) {
    return node.store()
        .followers()
        .find(clusterId)
        .filter(it -> !it.isRemoved() && it.mayBeIn(node.store().historyId()))
        .isPresent();
  }

  private void check() {
    isCalm = true;
    // Writes that a follower held have ended by then.
    runFor(ofSeconds(5));
    await("all clusters are level", () -> inUse.stream().allMatch(this::isLevel));
    if (!inUse.stream().filter(ChainSimulation::takesWrites).toList().equals(List.of(owner))) {
      throw owner.stuck("this is not the one cluster that takes writes");
    }
    ledger.check(owner, inherited);
    followers.forEach(each -> ledger.check(each, inherited));
  }

  private boolean isLevel(Cluster side) {
    return side.groups().stream().allMatch(group -> group.isHealthy() && group.leader().isUp())
        && owner.primary().isUp()
        && side.machines().stream()
            .allMatch(
                it ->
                    it.isServing()
                        && it.store().snapshots().newestSeq()
                            == owner.primary().store().snapshots().newestSeq());
  }

  /** Repeats a command, as an operator does after a refusal or a restart, until it has worked. */
  private void insist(
      Cluster side, Function<Service, CompletableFuture<?>> command, BooleanSupplier hasWorked) {
    for (long end = world.nanos() + 2 * Cluster.PATIENCE.toNanos(); !hasWorked.getAsBoolean(); ) {
      String answer = ask(side, command);
      if (world.nanos() > end) {
        throw side.stuck("a command still gets " + answer);
      }
    }
  }

  private String ask(Cluster side, Function<Service, CompletableFuture<?>> command) {
    CompletableFuture<?> answer = dice.pick(side.machines()).call(node -> command.apply(node));
    var _ = world.runUntil(answer::isDone, ofSeconds(10));
    runFor(ofMillis(250));
    return answer.toString();
  }

  private void await(String what, BooleanSupplier condition) {
    for (long end = world.nanos() + Cluster.PATIENCE.toNanos(); !condition.getAsBoolean(); ) {
      if (world.nanos() > end) {
        throw inUse.getLast().stuck("waited in vain until " + what);
      }
      runFor(ofMillis(100));
    }
  }

  private void runFor(Duration time) {
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
      world.runFor(ofMillis(100));
      names.check(owner);
    }
  }

  private static boolean takesWrites(Cluster side) {
    return side.running().stream()
        .anyMatch(it -> it.isServing() && it.store().lineage().takesWrites());
  }

  private static boolean hasNoRival(Cluster side) {
    return takesWrites(side)
        && lineagesOf(side).allMatch(it -> it.takesWrites() && it.succession().rivals().isEmpty());
  }

  private static Stream<Lineage> lineagesOf(Cluster side) {
    return side.running().stream().map(it -> it.store().lineage());
  }

  private static long idOf(Cluster side) {
    return side.coordinator().current().record().clusterId();
  }

  private static String nameOf(Cluster side) {
    return "the cluster of " + side.machines().getFirst();
  }

  private static Predicate<SimulatedNetwork.Packet> around(Cluster side) {
    return Cluster.around(side.machines().toArray(Machine[]::new));
  }
}

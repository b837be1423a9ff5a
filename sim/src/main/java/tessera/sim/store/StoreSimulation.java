package tessera.sim.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import tessera.index.schema.Schema;
import tessera.sim.probe.Leftovers;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.Tear;
import tessera.sim.world.Tunings;
import tessera.sim.world.Violation;
import tessera.sim.world.World;
import tessera.store.Store;
import tessera.store.checkpoint.Image;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.read.Snapshot;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomRequests;

/** One seed's random batches, merges, reclaims, power cuts and restarts, on two stores. */
public final class StoreSimulation {
  public static final List<String> REQUIRED_COVERAGE =
      List.of(
          "merges",
          "runs without merges",
          "pieces of blobs copied",
          "images installed",
          "truncations",
          "power cuts",
          "changes of leader",
          "revoked snapshots examined",
          "repeats given their first answer",
          "reused keys refused");

  private static final Schema SCHEMA = Schema.listings();
  private static final Config CONFIG = new Config(SCHEMA.toJson(), Limits.DEFAULT);
  private static final Duration TICK = Duration.ofMillis(20);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private record Pin(StoreProcess process, Snapshot snapshot) {}

  private final World world;
  private final Dice dice;
  private final Tuning tuning;
  private final boolean merging;
  private final RandomBatches batches;
  private final Ledger ledger;
  private final Examiner examiner;
  private final List<Pin> pins = new ArrayList<>();
  private Epoch epoch = Epoch.NONE;
  private boolean closing;
  private Leader leader;
  private Follower follower;

  public StoreSimulation(World world) {
    this.world = world;
    dice = world.dice().fork();
    merging = dice.chance(0.85);
    // A narrow store that cannot merge rightly refuses writes.
    tuning = Tunings.draw(dice, merging ? List.of(2, 3, 4, 8) : List.of(64));
    int idCount = (int) dice.spread(4, 100);
    batches =
        new RandomBatches(dice.nextLong(), idCount)
            .withVersions(dice.pick(List.of(0.0, 0.5, 0.9)))
            .withRepeatedPuts(dice.pick(List.of(0.0, 0.6)))
            // What is indexed ahead needs the lane of merges.
            .withDependentLines(merging ? dice.pick(List.of(0.0, 0.3)) : 0, false, _ -> true);
    ledger = new Ledger(world, SCHEMA);
    examiner =
        new Examiner(
            ledger.oracle(), new RandomRequests(dice.nextLong(), idCount), world.coverage());
    world.note(() -> "%s, %d ids, merging: %s".formatted(tuning, idCount, merging));
    leader = startLeader(new SimulatedDisk(world));
    follower = startFollower(new SimulatedDisk(world));
  }

  public void run() {
    tick();
    for (int round = merging ? 4 : 1; round > 0; round--) {
      for (int step = dice.between(5, 30); step > 0; step--) {
        step();
        world.runFor(dice.millis(1, 100));
      }
      settle();
      examine();
      if (dice.chance(0.3)) {
        changeLeader();
      }
    }
    if (merging) {
      requireOldFilesToGo();
    } else {
      world.coverage().count("runs without merges");
    }
  }

  private void step() {
    StoreProcess either = dice.chance(0.5) ? leader.process() : follower.process();
    switch (dice.nextInt(30)) {
      case 0 -> either.disk().failAtOperation(dice.spread(1, 30));
      case 1 -> either.disk().failAtOperation(dice.spread(1, 100));
      case 2 -> ifUp(either, () -> either.cutPower(Tear.any(dice)));
      case 3 -> ifUp(either, either::kill);
      case 4 -> follower.process().loop().pause();
      case 5, 6 -> asLeader(() -> ledger.repeat(leader));
      case 7 -> asLeader(() -> ledger.misuseKey(leader, batches.batch(3)));
      case 8, 9, 10 -> asLeader(this::reclaim);
      case 11, 12 -> ifUp(either, () -> pin(either));
      default -> {
        for (int i = dice.chance(0.8) ? 1 : 4; i > 0; i--) {
          ledger.add(batches.batch(8));
        }
        asLeader(() -> ledger.send(leader));
      }
    }
  }

  /** Does what an operator and a cluster would: restarts the dead, retries, and logs merges. */
  private void tick() {
    if (closing) {
      return;
    }
    if (!leader.process().isUp()) {
      leader = startLeader(leader.process().disk());
    }
    if (!follower.process().isUp() && dice.chance(0.2)) {
      boolean wiped = dice.chance(0.2);
      follower = startFollower(wiped ? new SimulatedDisk(world) : follower.process().disk());
    }
    if (dice.chance(0.05)) {
      follower.process().loop().resume();
    }
    asLeader(() -> ledger.send(leader));
    asLeader(
        () ->
            leader.writer().offers().stream()
                .filter(_ -> dice.chance(0.3))
                .toList()
                .forEach(leader.writer()::logMerge));
    world.after(TICK, this::tick);
  }

  /** Usually spares the leader's readers. Otherwise it is as if their pins had expired. */
  private void reclaim() {
    Store store = leader.process().store();
    LogPosition unused = store.snapshots().takeOldestUsed();
    leader.writer().reclaim(dice.chance(0.6) ? unused : store.log().committed().position());
  }

  private void pin(StoreProcess process) {
    if (process.store().snapshots().newestSeq() > 0) {
      pins.add(new Pin(process, process.store().snapshots().newest()));
    }
  }

  private void settle() {
    leader.process().disk().keepPower();
    follower.process().disk().keepPower();
    await("every batch is saved on both stores", () -> ledger.isSettled() && isInStep());
  }

  private boolean isInStep() {
    return leader.isLeading()
        && follower.process().isUp()
        && follower
            .process()
            .store()
            .log()
            .committed()
            .equals(leader.process().store().log().last());
  }

  private void examine() {
    for (Pin pin : pins) {
      if (pin.process().isUp()) {
        examiner.examine(pin.snapshot());
        world.coverage().add("revoked snapshots examined", pin.snapshot().isRevoked() ? 1 : 0);
        pin.process().loop().runNow(pin.snapshot()::close);
      }
    }
    pins.clear();
    for (StoreProcess process : List.of(leader.process(), follower.process())) {
      process.loop().runNow(() -> examiner.examineAll(process.store()));
    }
  }

  /** The follower's files, keys and deletes must be as good to lead from as the leader's own. */
  private void changeLeader() {
    StoreProcess former = leader.process();
    StoreProcess next = follower.process();
    former.kill();
    next.kill();
    leader = startLeader(next.disk());
    follower = startFollower(former.disk());
    world.coverage().count("changes of leader");
  }

  private void requireOldFilesToGo() {
    // An idle store merges its small segments, which leaves more to reclaim.
    for (int i = 0; i < 5; i++) {
      settle();
      world.runFor(Duration.ofSeconds(1));
      asLeader(
          () -> leader.writer().reclaim(leader.process().store().log().committed().position()));
    }
    settle();
    world.coverage().add("merges", leader.process().store().stats().merges());
    closing = true;
    boolean waitForSpares = dice.chance(0.2);
    world.runFor(waitForSpares ? Leftovers.SPARE_LIFETIME : Duration.ofSeconds(5));
    for (StoreProcess process : List.of(follower.process(), leader.process())) {
      CompletableFuture<Optional<Image>> made = new CompletableFuture<>();
      process.loop().execute(() -> process.store().images().image(made::complete));
      await("an image is made", () -> made.isDone() && process.loop().isIdle());
      List<String> left =
          Leftovers.find(process.store(), process.disk(), made.join().orElseThrow(), waitForSpares);
      if (!left.isEmpty()) {
        throw new Violation("%s keeps %s", process, left);
      }
      process.close();
    }
  }

  private Leader startLeader(SimulatedDisk disk) {
    StoreProcess process = new StoreProcess(world, "leader", disk, tuning);
    if (!merging) {
      process.loop().stall(Lane.MERGE);
    }
    epoch = epoch.next();
    return new Leader(process, CONFIG, epoch, dice.fork());
  }

  private Follower startFollower(SimulatedDisk disk) {
    return new Follower(world, new StoreProcess(world, "follow", disk, tuning), () -> leader);
  }

  private void asLeader(Runnable action) {
    if (leader.isLeading()) {
      leader.process().loop().runNow(action);
    }
  }

  private static void ifUp(StoreProcess process, Runnable action) {
    if (process.isUp()) {
      action.run();
    }
  }

  private void await(String what, BooleanSupplier condition) {
    if (!world.runUntil(condition, PATIENCE)) {
      throw new Violation(
          "waited in vain until %s%n%s%n%s", what, leader.process(), follower.process());
    }
  }
}

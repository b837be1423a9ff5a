package tessera.sim.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Future;
import tessera.index.Refusal;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.Tear;
import tessera.sim.world.World;
import tessera.store.id.Token;
import tessera.store.write.WriteOutcome.Saved;

/**
 * A commit set goes on working behind a cut, while an operator founds a new cluster on the other
 * nodes, under faults. Each cluster must keep what it has acknowledged, and the new one must honour
 * a token of the old just if it has that write.
 */
final class UnseenGroup {
  /** Long enough for the others to miss the primary, and to have synced what they have. */
  private static final Duration MISSED = Duration.ofSeconds(4);

  private static final int MOST_TRIES = 3;

  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final Machine primary;
  private final List<Machine> unseen;
  private final List<Machine> named;
  private final Map<String, Token> acknowledged = new LinkedHashMap<>();
  private int writes;

  /** Takes a healthy cluster that has two nodes beside a commit set. */
  UnseenGroup(Cluster cluster, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
    primary = cluster.primary();
    unseen = new FaultModel(cluster).drawCommitSet(dice);
    named = new ArrayList<>(cluster.running());
    named.removeAll(unseen);
  }

  void passBy() {
    long oldId = primary.store().identity().clusterId();
    write(primary);
    cluster.awaitHealthy();
    cutOff();
    for (int left = dice.between(1, 6); left > 0; left--) {
      write(primary);
    }
    world.runFor(MISSED);
    found(oldId);
    write(primary);
    Token own = cluster.save("in-the-new-cluster").token();
    cluster.heal();
    world.runFor(dice.millis(100, 5_000));
    cluster.awaitHealthy();

    for (Machine machine : unseen) {
      if (machine.store().identity().clusterId() != oldId) {
        throw cluster.stuck(machine + " has left its cluster unasked");
      }
    }
    acknowledged.forEach(this::requireVerdict);
    for (Machine machine : unseen) {
      machine.wipe();
      machine.start();
    }
    cluster.awaitHealthy();
    if (!cluster.running().stream().allMatch(machine -> isHonoured(machine, own))) {
      throw cluster.stuck("the new cluster denies its own " + own);
    }
    world.coverage().count("new clusters");
  }

  private void cutOff() {
    cluster.network().drop(Cluster.around(unseen.toArray(Machine[]::new)));
    cluster.coordinator().impose(Fate.LOST, call -> unseen.contains(cluster.machine(call.node())));
    if (dice.chance(0.5)) {
      cluster.coordinator().loseAll();
    }
  }

  /** The operator repeats the command until the cluster works, whatever it has answered. */
  private void found(long oldId) {
    Set<String> names = new TreeSet<>(named.stream().map(Machine::name).toList());
    if (dice.chance(0.7)) {
      // Most of the command's time goes on waiting for the nodes behind the cut.
      world.after(dice.millis(1, 1_000).plusSeconds(dice.pick(List.of(0, 3, 4))), this::strike);
    }
    if (dice.chance(0.3)) {
      var rule =
          cluster
              .coordinator()
              .impose(
                  dice.pick(List.of(Fate.values())), call -> call.kind() == Kind.COMPARE_AND_SET);
      world.after(dice.millis(3_100, 5_000), rule::lift);
    }
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      Machine through = dice.pick(named);
      world.note(() -> "*** an operator founds a cluster through " + through);
      var process = through.loop();
      var answer = through.call(service -> service.foundCluster(names, Set.of()));
      world.runFor(Duration.ofSeconds(7));
      world.runUntil(() -> answer.isDone() || process.hasEnded(), Cluster.PATIENCE);
      if (cluster.coordinator().current().record().clusterId() != oldId) {
        cluster.await(
            "the named nodes move", () -> named.stream().noneMatch(cluster::isLeftBehind));
        cluster.awaitHealthy();
        return;
      }
      if (answer.state() == Future.State.SUCCESS) {
        throw cluster.stuck("the founding succeeded, and the cluster has its old id");
      }
    }
    throw cluster.stuck("no cluster could be founded");
  }

  private void strike() {
    Machine victim = dice.pick(named);
    if (dice.chance(0.5)) {
      victim.kill();
    } else {
      victim.cutPower(Tear.any(dice));
    }
    world.after(dice.millis(10, 1_500), victim::start);
    world.coverage().count("foundings under a crash");
  }

  private void write(Machine through) {
    String id = "unseen-" + ++writes;
    if (cluster.await(cluster.put(through, id)) instanceof Saved saved) {
      acknowledged.put(id, saved.token());
    }
  }

  private void requireVerdict(String id, Token token) {
    if (!cluster.holds(primary, id)) {
      throw cluster.stuck("the old cluster has lost " + id);
    }
    for (Machine machine : named) {
      boolean kept = cluster.holds(machine, id);
      if (isHonoured(machine, token) != kept) {
        throw cluster.stuck(
            "%s wrongly %s %s".formatted(machine, kept ? "denies" : "honours", token));
      }
      world.coverage().count(kept ? "ancestors' tokens honoured" : "ancestors' tokens denied");
    }
  }

  private boolean isHonoured(Machine machine, Token token) {
    try {
      if (machine.store().snapshots().reached(token)) {
        return true;
      }
    } catch (Refusal refusal) {
      if (refusal.code() == Refusal.Code.WRITE_LOST) {
        return false;
      }
    }
    throw cluster.stuck("%s neither honours %s nor reports it lost".formatted(machine, token));
  }
}

package tessera.bench.faults;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalProcess;
import tessera.verify.history.History;

/**
 * One playing of one fault, as its script sees it. The script calls {@link #strike} just before it
 * does harm, and {@link #heal} just after it has undone what a repair would undo.
 */
final class Scene {
  /** The fault fell beside its moment, by no doing of the cluster. It is played again. */
  static final class Missed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Missed(String how) {
      super(how);
    }
  }

  /** The cluster is whole, but the fault did not bite or had the wrong effect. The run goes on. */
  static final class Failed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Failed(String how) {
      super(how);
    }
  }

  final Stage stage;
  final Aim aim;
  final RandomGenerator random;

  /** Which playing of its aim this is, from 0. Scripts take their variants in turn. */
  final int round;

  private final Timing timing;
  private final Set<String> victims = new TreeSet<>();
  private Roles before;
  private Roles after;
  private Logs logs;
  private long struckNanos;
  private long repairedNanos;
  private long healedNanos;

  Scene(Stage stage, Aim aim, int round, Timing timing, RandomGenerator random)
      throws InterruptedException {
    this.stage = stage;
    this.aim = aim;
    this.round = round;
    this.timing = timing;
    this.random = random;
    before = stage.health.awaitWhole(timing.healLimit());
    after = before;
    logs = new Logs(stage.servers());
  }

  /** The roles that the fault finds. */
  Roles before() {
    return before;
  }

  Roles after() {
    return after;
  }

  /** What has been logged since the strike. */
  Logs logs() {
    return logs;
  }

  boolean isAimedAt(Target target) {
    return aim.target() == target;
  }

  LocalProcess victim() throws InterruptedException {
    return any(aim.target());
  }

  LocalProcess any(Target target) throws InterruptedException {
    // The tree takes a moment longer than the nodes to return to its shape.
    await(
        "a " + target,
        () -> {
          if (playing(target).isEmpty()) {
            lookAgain();
          }
          return !playing(target).isEmpty();
        });
    return oneOf(playing(target));
  }

  List<LocalProcess> playing(Target target) {
    return target == Target.COORDINATOR
        ? stage.health.leadingCoordinator().stream().toList()
        : before.nodesThatAre(target).stream().map(stage.cluster::node).toList();
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** For a script whose preparations may have changed the roles. */
  void lookAgain() throws InterruptedException {
    before = stage.health.awaitWhole(timing.healLimit());
    after = before;
  }

  /** The first call starts the fault's time. */
  void strike(List<LocalProcess> servers) {
    if (struckNanos == 0) {
      logs = new Logs(stage.servers());
      struckNanos = stage.driver.nowNanos();
    }
    servers.forEach(server -> victims.add(server.name()));
  }

  /** Leaves the fault in place for long enough that a node must stop serving. */
  void holdPastLagLimit() throws InterruptedException {
    hold(timing.maxLag().plusSeconds(1), Duration.ofSeconds(2));
  }

  /** Leaves the fault in place for the least time and a random part of the extra. */
  void hold(Duration least, Duration extra) throws InterruptedException {
    Thread.sleep(holdTime(least.plusMillis(random.nextLong(extra.toMillis() + 1))));
  }

  Duration maxLag() {
    return timing.maxLag();
  }

  Duration holdTime(Duration usual) {
    return timing.hold().orElse(usual);
  }

  void await(String what, Await.Condition condition) throws InterruptedException {
    Await.until(what, timing.healLimit(), condition);
  }

  /** Waits for the cluster to become whole by itself. */
  void heal() throws InterruptedException {
    repairedNanos = stage.driver.nowNanos();
    after = stage.health.awaitWhole(timing.healLimit());
    healedNanos = stage.driver.nowNanos();
    stage.driver.history().add(new History.Fault(struckNanos, healedNanos));
  }

  Episode episode() {
    long epochs = after.epoch() - before.epoch();
    return new Episode(aim, List.copyOf(victims), epochs, struckNanos, repairedNanos, healedNanos);
  }

  /** Evidence that a server was out, of the kind that its part calls for. */
  String outageOf(LocalProcess victim) {
    if (isAimedAt(Target.PRIMARY) || isAimedAt(Target.BUILDER)) {
      return newEpoch();
    }
    if (isAimedAt(Target.COORDINATOR)) {
      return logs.whoSaid(stage.cluster.coordinators(), "Serving as leader")
          .map(leader -> leader.name() + " won an election")
          .orElseThrow(() -> didNotBite("the coordinators held no election"));
    }
    long failed = episode().readsFailedBy(victim.name(), stage.driver.history());
    return require(failed > 0, "it failed " + failed + " reads");
  }

  String newEpoch() {
    return require(
        after.epoch() > before.epoch(), "epoch " + before.epoch() + " became " + after.epoch());
  }

  String logged(LocalProcess server, String regex) {
    Optional<String> line = logs.find(server, regex);
    return line.map(text -> "it logged '" + text + "'")
        .orElseThrow(() -> didNotBite(server.name() + " logged nothing like '" + regex + "'"));
  }

  /** Returns the finding if it shows that the fault bit. */
  static String require(boolean bit, String finding) {
    if (!bit) {
      throw didNotBite(finding);
    }
    return finding;
  }

  private static Failed didNotBite(String finding) {
    return new Failed("it did not bite: " + finding);
  }
}

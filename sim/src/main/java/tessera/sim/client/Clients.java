package tessera.sim.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Violation;
import tessera.store.config.ConfigChange;
import tessera.store.config.Limits;
import tessera.store.id.Token;
import tessera.verify.check.Checker;
import tessera.verify.check.Promise;
import tessera.verify.check.Rules;
import tessera.verify.check.Verdict;
import tessera.verify.history.History;
import tessera.verify.oracle.Json;

/**
 * A random crowd of clients. Nothing else may write to a cluster whose clients are to be checked.
 */
public final class Clients {
  private final Cluster cluster;
  private final Market market;
  private final List<Seller> sellers = new ArrayList<>();
  private final List<Exporter> exporters = new ArrayList<>();
  private boolean diskLimitReachable;

  /** They start at once. */
  public Clients(Cluster cluster) {
    this.cluster = cluster;
    market = new Market(cluster);

    int sellerCount = market.dice.between(1, 4);
    int maxPauseMillis = sellerCount * (int) market.dice.spread(100, 1_500);
    for (int i = 0; i < sellerCount; i++) {
      sellers.add(new Seller(market, "seller" + i, maxPauseMillis));
    }
    for (int i = market.dice.between(1, 2); i > 0; i--) {
      exporters.add(new Exporter(market));
    }
    new Shopper(market).start();
    if (market.dice.chance(0.25)) {
      new ChangeFollower(market).start();
    }
  }

  /** For a cluster that is on this release's formats, and will stay on them. */
  public void allowDependentLines() {
    market.allowDependentLines();
    market.batches.withRestores().withRestoredFilters();
    if (market.dice.chance(0.5)) {
      raiseFloorSoon();
    }
  }

  /**
   * An operator keeps the floor so close that some late lines lie below it, whatever has failed.
   */
  private void raiseFloorSoon() {
    market.world.after(
        market.dice.millis(500, 5_000),
        () -> {
          if (!market.open) {
            return;
          }
          long floor = market.batches.newestVersion() - market.dice.between(2, 10);
          Machine through = market.dice.pick(cluster.machines());
          if (floor > 0 && through.isRunning()) {
            var _ =
                through.call(node -> node.reconfigure(ConfigChange.SetLimits.ofFloor(floor, null)));
          }
          raiseFloorSoon();
        });
  }

  /** They begin nothing new, and go on repeating the batches whose outcome they do not know. */
  public void stop() {
    market.open = false;
  }

  /** The tokens of all acknowledged writes. */
  public List<Token> acknowledged() {
    return List.copyOf(market.acknowledged);
  }

  /** Says that the primary may not hear of pins during this time from now. */
  public void expectTrouble(Duration time) {
    long nowNanos = cluster.world().nanos();
    market.history.add(new History.Fault(nowNanos, nowNanos + time.toNanos()));
  }

  /** Says that pins may expire at any time, for lack of room. */
  public void expectEarlyExpiry() {
    diskLimitReachable = true;
  }

  /**
   * Once no fault is left: learns the outcome of every batch, exports everything from every node,
   * and checks all that any client was ever told.
   */
  public void finish() {
    stop();
    cluster.await(
        "every batch is saved and every export ends",
        () ->
            sellers.stream().allMatch(Seller::isDone)
                && exporters.stream().allMatch(Exporter::isDone));
    cluster.await("every request is answered", () -> !isAnswerOwed());
    cluster.awaitHealthy();
    while (sellers.stream().anyMatch(Seller::hasDoubts)) {
      sellers.forEach(Seller::askAgain);
      cluster.await(
          "every doubt is settled",
          () -> sellers.stream().allMatch(Seller::isDone) && !isAnswerOwed());
      cluster.awaitHealthy();
    }
    cluster.withPartner().forEach(Cluster::awaitHealthy);
    cluster.withPartner().stream()
        .filter(each -> !each.isRetired())
        .flatMap(each -> each.running().stream())
        .toList()
        .forEach(this::exportEverything);
    Verdict verdict = check();
    if (!verdict.isClean() || !verdict.coverage().endStateCompared()) {
      throw new Violation(
          "the checker found %s; it compared %s", verdict.violations(), verdict.coverage());
    }
  }

  /** Checks what clients were told so far, when the outcome of some batches cannot be learned. */
  public void checkUnfinished() {
    stop();
    cluster.await("every export ends", () -> exporters.stream().allMatch(Exporter::isDone));
    sellers.forEach(Seller::recordOpenTry);
    var broken =
        check().violations().stream().filter(each -> each.promise() != Promise.RESOLVED).toList();
    if (!broken.isEmpty()) {
      throw new Violation("the checker found %s", broken);
    }
  }

  private boolean isAnswerOwed() {
    market.visits.removeIf(visit -> !visit.isOwedAnAnswer());
    return !market.visits.isEmpty();
  }

  /** Tries again if it is refused, as it is when it comes upon damage that nobody had found. */
  private void exportEverything(Machine machine) {
    for (int tries = 0; tries < 5; tries++) {
      SlowExport export = SlowExport.complete(market, market.visit(machine));
      cluster.await("the last export ends on " + machine, export::isOver);
      if (export.isDone()) {
        return;
      }
      cluster.runFor(Duration.ofSeconds(1));
      cluster.withPartner().forEach(Cluster::awaitHealthy);
    }
    throw cluster.stuck(machine + " serves no fresh export");
  }

  private Verdict check() {
    cluster.addSettingsTo(market.history);
    cluster.floorChanges().forEach(market.history::add);
    cluster.seqJumps().forEach(market.history::add);
    market.order.check();
    cluster
        .schemaChanges()
        .forEach((seq, schema) -> market.history.add(new History.SchemaChange(seq, schema)));
    cluster
        .synonymChanges()
        .forEach(
            (seq, rules) -> market.history.add(new History.SynonymChange(seq, Json.parse(rules))));
    for (Machine machine : market.machines()) {
      machine
          .startsNanos()
          .forEach(at -> market.history.add(new History.Restart(machine.name(), at)));
    }
    // Clients cannot tell when a node took up new limits. The invariants can, and hold it to them.
    List<Limits> asked = cluster.limitsAsked();
    return Checker.check(
        market.history,
        new Rules(
            cluster.layout().schema(),
            Collections.max(asked.stream().map(Limits::maxLag).toList()),
            Collections.min(asked.stream().map(Limits::pinLease).toList()),
            Collections.min(asked.stream().map(Limits::maxPinAge).toList()),
            diskLimitReachable || asked.stream().anyMatch(limits -> limits.maxPinnedBytes() > 0)));
  }
}

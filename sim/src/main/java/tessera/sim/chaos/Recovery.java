package tessera.sim.chaos;

import java.time.Duration;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.Service;
import tessera.sim.cluster.Cluster;
import tessera.sim.world.Dice;
import tessera.sim.world.World;

/** Waits for a cluster whose faults have stopped, and holds it to what its fault model claims. */
final class Recovery {
  private static final Duration POLL = Duration.ofMillis(100);

  /** Long enough for any takeover that could happen. */
  private static final Duration WAITING = Duration.ofSeconds(8);

  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final FaultModel model;

  Recovery(Cluster cluster, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
    this.model = new FaultModel(cluster);
  }

  /**
   * Whether it recovers without force: by itself, or once the machines that it waits for return.
   */
  boolean needsNoForce() {
    if (happensByItself()) {
      return true;
    }
    ClusterStatus status = cluster.await(dice.pick(cluster.running()).call(Service::cluster));
    if (status.waitingFor().isEmpty()) {
      throw cluster.stuck("there can be no evidence, but the cluster waits for nobody: " + status);
    }
    cluster.running().forEach(new LostPieces(cluster)::of);
    if (model.canHaveEvidence()) {
      // A witness has been repaired meanwhile.
      return happensByItself();
    }
    world.coverage().count("waits for evidence");
    if (dice.chance(0.5)) {
      status.waitingFor().forEach(name -> cluster.machine(name).start());
      return happensByItself();
    }
    return false;
  }

  /** False once evidence has been out of reach for a while. Fails if it is at hand and unused. */
  boolean happensByItself() {
    long startNanos = world.nanos();
    long evidenceNanos = startNanos;
    while (!cluster.isHealthy()) {
      if (model.canHaveEvidence()) {
        evidenceNanos = world.nanos();
      } else if (world.nanos() - evidenceNanos > WAITING.toNanos()) {
        return false;
      }
      if (world.nanos() - startNanos > Cluster.PATIENCE.toNanos()) {
        throw cluster.stuck("the faults have stopped, and the cluster has not recovered");
      }
      world.runFor(POLL);
    }
    long seconds = (world.nanos() - startNanos) / 1_000_000_000;
    world
        .coverage()
        .count("recovered within " + (seconds < 5 ? " 5" : seconds < 20 ? "20" : "60") + " s");
    return true;
  }
}

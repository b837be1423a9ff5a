package tessera.sim.chaos;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.Leftovers;
import tessera.store.checkpoint.Image;

/** An idle cluster lets all its old snapshots and files go, on every node. */
record Tidiness(Cluster cluster) {
  private static final Duration POLL = Duration.ofSeconds(2);

  /** The wait for spare files is long and costly to simulate, so few runs make it. */
  void require(boolean waitForSpares) {
    cluster.runFor(waitForSpares ? Leftovers.SPARE_LIFETIME : cluster.layout().limits().pinLease());
    long startNanos = cluster.world().nanos();
    for (Machine machine : cluster.machines()) {
      List<String> left = leftovers(machine, waitForSpares);
      while (!left.isEmpty()) {
        if (cluster.world().nanos() - startNanos > Cluster.PATIENCE.toNanos()) {
          throw cluster.stuck(machine + " keeps " + left);
        }
        cluster.runFor(POLL);
        left = leftovers(machine, waitForSpares);
      }
    }
  }

  private List<String> leftovers(Machine machine, boolean sparesGone) {
    if (!machine.isUp()) {
      return List.of();
    }
    if (machine.loop().heap().takenBytes() != 0) {
      return List.of(machine.loop().heap().takenBytes() + " bytes of its heap's ledger");
    }
    CompletableFuture<Optional<Image>> made = new CompletableFuture<>();
    machine.loop().execute(() -> machine.store().images().image(made::complete));
    return cluster
        .await(made)
        .map(state -> Leftovers.find(machine.store(), machine.disk(), state, sparesGone))
        .orElse(List.of("no state of which to make an image"));
  }
}

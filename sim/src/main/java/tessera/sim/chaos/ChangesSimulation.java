package tessera.sim.chaos;

import java.util.List;
import java.util.function.UnaryOperator;
import tessera.sim.cluster.Layout;
import tessera.sim.world.World;

/** One seed of either other simulation of a cluster, which keeps changes and has them followed. */
public final class ChangesSimulation {
  public static final List<String> REQUIRED_COVERAGE =
      List.of(
          "changes since an earlier epoch",
          "changes since an ancestor's token",
          "changes: snapshot_expired",
          "commits with a segment that was built ahead",
          "formats raised",
          "images installed",
          "repairs that kept the log",
          "rounds with lines for 3 partitions");

  private ChangesSimulation() {}

  public static void run(World world) {
    long keptBytes = world.dice().spread(2 << 10, 1 << 20);
    UnaryOperator<Layout> keeping = drawn -> drawn.with(drawn.limits().keepingChanges(keptBytes));
    if (world.dice().chance(0.7)) {
      ClusterSimulation.run(world, keeping);
    } else {
      PartitionedSimulation.run(world, keeping);
    }
  }
}

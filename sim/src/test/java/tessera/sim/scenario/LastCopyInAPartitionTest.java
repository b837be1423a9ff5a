package tessera.sim.scenario;

import tessera.sim.cluster.Layout;
import tessera.sim.cluster.SimulatedGroup;

/** The same faults in a partition's group, with two partitions. */
class LastCopyInAPartitionTest extends LastCopyScenario {
  @Override
  Layout adapt(Layout layout) {
    return layout.withPartitions(2);
  }

  @Override
  SimulatedGroup struck() {
    return holders();
  }
}

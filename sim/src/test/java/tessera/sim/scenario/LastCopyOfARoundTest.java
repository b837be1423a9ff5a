package tessera.sim.scenario;

import org.junit.jupiter.api.Test;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;

/** The same faults in the primary's group, with two partitions. */
class LastCopyOfARoundTest extends LastCopyScenario {
  @Override
  Layout adapt(Layout layout) {
    return layout.withPartitions(2);
  }

  @Test
  void aDroppedStandbyKeepsALostRoundWhoseCommitItNeverHeardOf() {
    assertADroppedStandbyKeepsAWriteThatItOnlyAcknowledged();
  }

  @Test
  void aReplicaThatWasKilledAfterALostRoundKeepsIt() {
    start(5);
    assertAReplicaKeepsItsLastWriteAfter(Machine::kill);
  }

  @Test
  void theSeqOfARoundThatNoPartitionHadIsNotIssuedAgain() {
    assertSeqIsNotIssuedAgain(loseBothCopies());
  }

  @Test
  void norIfEveryDiskIsOld() {
    assertSeqIsNotIssuedAgain(loseAWriteOnEveryDisk());
  }
}

# A starved node stayed out while no other was ready

**Found by** a model tester, by reading, and shown in the simulator only. No release has it.

**How it showed.** One node was starved of CPU and had left the rotation. The other three were cold, as after a restart. No node was ready, though the starved one could answer.

**Cause.** A starved node counted every peer that was merely strained as better off. A node that is warming, catching up or refusing reads reports that same condition.

**Fix.** It counts only peers that serve and are ready.

**Test.** `SlowMachineTest.butItComesBackIfNoOtherIsReady`, and a weakening.

# On starved machines, the first node upgraded from 0.1.0 was never ready

**Found by** the tester of the operator's tools, a model. All three nodes were equally short of CPU. The new one left the rotation, so `status --wait` failed and the upgrade stopped.

**Cause.** A node of 0.1.0 tells only its lag, and counted as fit whenever it served and kept up.

**Fix.** It does not count as fit to a node whose trouble is CPU or shed reads (`Fitness`).

**Test.** `RotationTest.nodesOfTheFirstReleaseAreNotTakenToHaveCoresToSpare` failed before.

**Cost.** Among nodes of 0.1.0, a new node that alone is short of CPU stays in the rotation, as they would.

# A deposed builder crashed on a round that it had shown

**Found by** reading `ManifestLog`, and then shown in the simulator.

**How it showed.** A builder that was cut off let readers have a round early. A recovery gave that round up. Back as a replica, the node ended with "has changes that its manifest lacks" at the next delete in that segment.

**Cause.** A round that is shown early is in the segments' journals for good, since the primary has committed it.

**Fix.** The log notes which rounds it has shown. If another takes the place of one, the node gives up its state and copies it again, keeping its sound files.

**Tests.** `GroupRecoveryTest.aDeposedBuilderTakesBackARoundThatItShowedAndThatWasGivenUp`, with a weakening.

**Cost.** None otherwise.

**What failed.** The test passed at first without the fix, until it kept merges from replacing that segment.

# Four listings with many tags made a `distinct` search time out

**Found by** the model that tested the fix of [`distinct-fills-gatherer`](distinct-fills-gatherer.md), which caused it.

**Cause.** Once a reply had room for only four hits, the gatherer read all later ones four at a time.

**Fix.** Each partition's last reply sets that limit, so it lifts as soon as the replies have room.

**Test.** `PartitionedReadsTest.aFewHitsWithManyValuesDoNotSlowTheRest`.

# An old source with partitions, put back from old disks, never finished its copy

**Found by** a model testing the operator's tools, on real processes, twice in two runs.

**How it showed.** A source of two partitions handed over, and all its nodes then came back with disks from before that, or empty. It said that it was still copying, for good.

**Cause.** Only the primary's group finds the release in the coordinators' record. Its partitions still took themselves for an owner's, and never voted for an image.

**Fix.** A primary whose log has begun to copy that way logs the turn as a round, which takes the partitions along.

**A wrong first version** gave that round the forced epoch that had just opened. Seq jumped, and every image of the heir was then refused as older. The round now keeps the last round's epoch.

**Test.** A scenario of `PartitionedFollowerTest`, with a weakening.

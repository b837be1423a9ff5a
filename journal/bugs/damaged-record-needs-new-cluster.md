# damaged-record-needs-new-cluster

**Found by** a model, from reading, and then shown on real processes. It is open.

**Cause.** What is left after a piece is given up is a new history. One partition can say so by a jump in seq. With several, the groups must be [aligned](../new-partitioned-cluster.md), and only a new cluster's primary does that. The refusal and the manual name that way out.

**An unfinished attempt,** which is not in the tree. Aligning within one cluster must fence the old primary, and change the verdict on its tokens in every group at one seq.
The primary committed an `ALIGN` that disowned all earlier tokens, and logged no round until every builder had it too. In the simulator one `recover` was then enough, under the old id.
But 7 of its 23 scenarios failed. In four, the salvaged group restarted before it was aligned and never got a builder, probably because no primary agrees to a salvaged log. Three failed before they reached the case that they were to test. It never ran on real processes.

Left again for 0.6.0: followers and the feed of changes now also rely on one history for each cluster id, so an `ALIGN` within one must be designed with them.

**A lead, from reading.** The primary's group cannot give up a piece at all, and is emptied. That drops all its keys, and any round that no partition has published, though those records may be sound.

**Test.** `known-issues/run damaged-record-needs-new-cluster` is expected to fail.

# A node that has copied the index lacks the snapshots before its copy

**Open. It was found too late for a fix, and none was built.**

**Found by** the model tester of the core, in 2 runs of 2, and in 48 recorded reads after a disk was emptied. A node that had just joined was ready, and answered `too_stale` to a cursor that the other nodes served.

**Cause.** A copy installs one state, and none before it. The manual promises that a snapshot is readable on every node for its lease. The refusal may be retried, and the Java client goes to another node.

**To try.** Keep such a node unready until no snapshot from before its copy is kept, which delays it by up to `--max-pin-age`. Or have it pass those reads to its parent.

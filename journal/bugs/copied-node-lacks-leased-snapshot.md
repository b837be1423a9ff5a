# A node that had copied the index lacked the snapshots before its copy

**Found by** the model tester of the core, in 2 runs of 2, and in 48 recorded reads after a disk was emptied. A node that had just joined was ready, and answered `too_stale` to a cursor that the other nodes served.
It was found too late for a fix in 0.4.0, whose manual promised a snapshot only "on each node that had it".

**Cause.** A copy installed the newest state, and none before it. The refusal may be retried, and the Java client goes to another node.

**Fix.** A node copies its parent's oldest snapshot, and then follows the log, which is kept from there on. By the time that it serves, it has made every later snapshot itself. No read path changed.
The parent counts making the image as a use, so a reclaim that was already under way can spoil only the first tries.

The limits on age and bytes override that pin, and could take each oldest snapshot before it is copied. So after three failures `CopyAttempts` begins halfway, and after four at the newest state.
A state that does not fit the disk counts as a failure too.

| not built | why |
| --- | --- |
| Keep such a node unready until no snapshot from before its copy is kept | That delays it by up to `--max-pin-age`, and a client that asks it directly is still refused. |
| Have it pass those reads to its parent | With one partition there is no such path. Gets, searches and exports would each need a second one, with its own guards. |

**Found on the way.** A copy that had no room kept its image pinned, and so held every node's disk until the age limit, again and again. It showed in the trace of `SmallDiskTest.whenAllAreFullTheGroupStaysAsItIs`. Such a copy now pins nothing.

**Tests.** Six cases of `CopiedSnapshotsTest` got `too_stale` before: an empty and an old disk, a partition, the primary's group, and twice with no reader at all. The cases of `PinsTest` that need a node without old snapshots now have it copy as from a parent of 0.4.0.
The first form of its test of the age limit slowed all files by 300 ms, and no copy of any kind could keep up with that.

**Cost.** A copy also replays the log and the merges since the oldest snapshot: one lease's worth as a rule, and `--max-pin-age` at most. It renews that snapshot's lease. `AskListing` and `AskImage` have one more optional member.

**What it rests on.** A node gets only what its parent has, and a parent that is short of disk may have given some up. A parent of 0.4.0 sends its newest state.
During a forced recovery the newest is asked for, since the image's epoch is what tells a node to keep its own log beside it.

**Later: a takeover in doubt counted as forced.** A model that tested the core restarted all nodes, one with an empty disk. Seq jumped, and that node copied the newest state and refused a cursor.
Only an operator's recovery makes a node keep its log, so only that now asks for the newest. `CopiedSnapshotsTest.soDoesOneAtANodeThatIsCopiedWhileSeqJumps` got `too_stale` before.

# emptied-group-forgets-inherited-tokens

**Found by** a model that tested the fixes of recovery, in three runs of three.

**How it showed.** A cluster was restored into partitions, and its primary's group later lost its disks. After `recover --new-cluster --give-up last-keys`, the token of an intact write from before the restore got `write_lost` in that group, and 200 elsewhere.

**Cause.** A log has the epochs of inherited seqs among its own terms, and an alignment carried only the terms of the rounds.

**Fix.** `ALIGN` carries the inherited terms too, with their jumps. Every group takes them, and keeps its own terms only for its records.
Putting them among the terms of the rounds was the first idea. But those are compared between logs, and the restored clusters of 0.4.0 do not have them there.

**The same mistake the other way,** found by reading. A partition that gave up a piece was taken to share all seqs before the first round. So the other groups honoured the token of an inherited write whose listing was gone. It now shares none.

**Tests.** `InheritedEpochsTest`.

**Cost.** A list in a record of log 5.

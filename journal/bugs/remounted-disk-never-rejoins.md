# remounted-disk-never-rejoins

**Found by** a model, working as a tester. Nothing was lost. The model tester of the core later found it with no remount: the power failed during a large batch, one standby came back empty, and the old primary started last.

**How it showed.** Three nodes stopped while the primary had logged a write that no standby had. The primary first started on an empty directory, and later on its own. It never served again, and said that the cluster had lost writes.

**Cause.** The empty disk puts the takeover [in doubt](old-disks-lose-write.md), so a node that returns keeps any write that the takeover lacked.

**Why the write cannot just go.** Take a second run, in which the write was acknowledged, the power failed before the commit marker was synced, and the standbys came back with older disks. Every disk is as in the first run, and the node has the last copy of an acknowledged write.

| option | verdict |
| --- | --- |
| Drop a tail that the marker does not name | It drops that last copy. |
| Sync the marker before each answer | Every write waits for a second sync, and a standby's tail stays in doubt. |
| Rejoin, and keep the old log beside the new one for good | It would do. But a log that is set aside now ends with its copy, and nothing could read or remove one that stays. Not built. |
| Rejoin, and keep the whole store in a subdirectory | Taken. That is a data directory, so a node can read it and `rm` can remove it. |

**Fix.** A parent now declines such a node with `PASSED_OVER`. Once a group is listed, the node links its parts and checkpoints into `unfinished-copy`, copies its identity and log files there, syncs them all, and renames that to `doubted-EPOCH-POSITION`.
Only then does it subscribe without naming the write, drop it, and catch up like any replica. Its `trouble` names the subdirectory until an operator removes that.

A node still keeps its log and serves nothing if it knows that the write was committed, since the cluster has then surely lost it. So it does while its free space is less than its store, which the links come to hold as merges go on, and on a file system without hard links.

**What failed on the way.** The first version used `Files.copy`, which fills holes, and a log file of 16 kB is 32 MiB long. It also did not sync the linked files. Both were found by reading.
Its test with a full disk expected the trouble "keeps writes that the cluster may have lost". "Is short of disk" comes first, and is what the operator must mend, so the test was wrong.

**Tests.** `LastCopyTest.aPrimaryThatStartsEmptyAndThenOnItsOwnDiskRejoins` is the bug. Others there have a full disk, and a power cut during the copy. The weakenings are `DOUBTED_TAIL_IS_NEVER_COPIED` and `DOUBTED_TAIL_GOES_BEFORE_ITS_COPY_IS_WHOLE`. `FileDiskTest` has the real files.
Three scenarios required that such a node keeps its write and serves nothing. They now require that it serves without the write, and that a node started on the copy has it.
The random runs had an operator who emptied such nodes. That is gone, so they must rejoin unaided.

All scenarios pass, with 1,000 seeds of `cluster` and 400 of `partitions`. On real nodes both testers' scripts hold, with one partition and with several. `known-issues/run remounted-disk-never-rejoins` runs the first. With one, `recover --new-cluster` on the copy and new coordinators gave back all 8 listings of the unanswered write.

**Cost.** Up to one more store on that node's disk, until the copy is removed. Wire 4 has one more reason to decline.

# copies-take-over-unfenced

**Found by** a model, working as a tester of [an earlier fix](copy-at-same-address.md). It is open.

**How it showed.** A group worked on behind a cut from the coordinators. Beside those, a copy of one member's disk started, with empty nodes under the other names, all at new addresses.
They took over with no operator. 40 s later both sides acknowledged writes under one cluster id. After the heal the old side's writes were not in the cluster, and its nodes said `lagging`, with no `trouble`.

**Cause.** A takeover takes a run with a member's name and disk id for that member. So it can succeed without fencing any original, and the old standbys go on renewing their primary's lease.

## Why no rule mends it

Take three runs.

1. The coordinators are down, and the group is well. It must go on taking writes.
2. Every node loses power, and returns in a new container with its volume. Addresses, hardware addresses and boot ids are new, and nothing answers at the old addresses. The group must resume with no operator.
3. The group is cut off from the coordinators. Beside those, new containers start on snapshots of its volumes.

A snapshot has the bytes and inodes that a power cut at that moment would have left. So in run 3 the originals see exactly what they see in run 1, and the copies and coordinators what they see in run 2.
Each side must act as it does there, and both write. No wait helps, since runs 1 and 2 may last any time. The tester's case is the same, with a run 2 in which the other disks were lost.

## Options

These were reasoned, and none was built.

| option | verdict |
| --- | --- |
| A takeover needs a member with a listed [lock](copy-at-same-address.md), or at its listed address | Gives up run 2. `recover` has the same rule, so each such power cut would need a new cluster id. |
| The same, only if a member is empty | Stops the tester's first script, and leaves run 3. Containers would need a new cluster after a power cut that costs one disk. |
| Only the coordinators renew the lease, and such a takeover waits it out | Gives up run 1: everything stops 30 s into their outage. |
| The group renews it for an hour at most | Gives up run 1 after an hour, and run 2 for an hour. |

Runs 1 and 2 are ordinary faults. Run 3 needs a node that is started from a disk image, which the manual forbids, while its original works on.

## A second review

Another model found no flaw in the argument: each side sees exactly what it sees in a run where it must write.

One part could be mended. Both sides gave out the same seqs. Now a takeover is in doubt if the primary's copy lacks [the commit that the coordinators last heard of](../commits-at-the-coordinators.md), so its seq jumps past all that the originals will give.
That leaves copies which were made after that commit. Jumping whenever no member is provably the original would cover those, but every run 2 would then leave a gap, and use up one of 900 jumps.

**Test.** `known-issues/run copies-take-over-unfenced` is run 3, and is expected to fail. Its control stops the originals, and the same copies then rightly take over.

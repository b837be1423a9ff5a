# Two segments had one name after a promotion, a restore and another promotion

**Found by** a model that tested the follower clusters of 0.6.0. It needs no fault.

**How it showed.** `/v1/storage` listed `segment-1-200000000007` twice. A delete of `new2-3` was acknowledged, and removed `old-11`. A few writes later every node exited, and did so again at each start.

**Cause.** A part was named by its leader's epoch, and a count in a range for the cluster's timeline. Every new follower's epochs start at 1, so only the timeline kept its names from those that it had copied.
A restore sets the timeline back to 0 and keeps the names. The next promotion is timeline 1 again, in epoch 1 again.

## Names

Only a history's first owner still counts from 0. Any other leader draws a range of 10^11 numbers from 3 × 10^14, in which its manifest has no part (`PartNamer`).
All those numbers lie above any that 0.6.0 gave, so it does not matter what that release has restored. A leader also stops before it logs a name that its manifest has.

| option | verdict |
| --- | --- |
| A restore keeps its timeline | It does nothing for a cluster that 0.6.0 has restored, and changes what replaying a record means. |
| A follower's epochs begin at a random leap | A follower that 0.6.0 has made is still at epoch 1. It also moves the offset of tokens' epochs, which the models cover. |
| Name by the token's epoch, which rises through a history | Partitions have no such epoch, and 0.6.0's names used a cluster's own, which may be higher. |
| A range above every part of the manifest | A part that was merged away may still be pinned, held by a backup, or lie on the disk of a node that is down. |
| A random epoch in the name, with 59 bits | Nearly taken. But `BlobStore` drops a dead leader's spare files by their epoch, and would have kept them for ten minutes. |
| A drawn range, checked against the manifest | Taken. No format changes, so it works before the formats rise. |

What is left to chance is a part that another cluster's leader of the same epoch made under this release, that was merged away before the draw, and that some node still holds. The new leader would have to reach its number in those minutes, which is about one chance in 10^9.

## A cluster that has two such segments

Its log says "remove position 14 of X", and does not say which X. 0.6.0 always took the larger. Some nodes may have a checkpoint with that done, while others replay it, so this release has to make the same choice.

- Wherever a manifest is made, the second part of a name is renamed (`Namesakes`). So no map by name meets two, and a checkpoint and a replay give the same state.
- A merge that does not say which it took, or that took one's deletes for both, changes nothing. 0.6.0 stopped at such a record, so none builds on it. A delete of a position that is already deleted is passed over likewise.
- Before its first write a leader compares the two (`NamesakeRepair`). At each position that is deleted or patched in the larger, the ids of both are in doubt, and it logs them. Where the smaller's id is there twice, a put has replaced it, and the leader deletes it.
- The renamed part is then rewritten, and its namesake is not merged until that is done.

**Wrong guesses.** I first meant to settle each old record from its run of changed ids, which says exactly what was meant. A node with a checkpoint could not have followed. Merging the two together needs no new name, but seven maps by name would have had to allow for two.
The new segment is always one that lies in the log: by reading, a peer refuses a file whose name it holds, so such a merge was never logged.

**What remains.** The listings in doubt are wrong until their source sends them again. A listing that was deleted in error is not put back, since its position may also have been deleted rightly. The ids are only in the leader's log.

**Tests.** `known-issues/run part-names-used-again` has the chain on this release, and four ways in which 0.6.0 leaves it. `NamesakesTest` opens two of those directories. Its test of two promoted clusters fails with the old ranges.
0.6.0 itself does not start on either directory's cluster. In the first, six ids were in doubt after three writes.

**Cost.** A promoted cluster's names take one more byte in a record. Each record with parts compares their names with the manifest's.

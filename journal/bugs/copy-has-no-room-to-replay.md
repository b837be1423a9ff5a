# A new node had room for the oldest snapshot, and none for the log after it

**Found by** a model that tested `257588d8`, which [caused it](copied-node-lacks-leased-snapshot.md). A reader held a snapshot of 10,000 listings, and 9,500 were then deleted.
New nodes with disks of 56, 68 and 84 MiB installed that snapshot, filled up at a later merge, and were not ready after 45 s. They pinned their place meanwhile.

**Cause.** A copy asked only whether the snapshot fitted. Once it is installed the only way on is the log, with every merge that the others have made since.

**Fix.** The parent's `Listing` says how much log and how many bytes of files have come since that snapshot. If the two together do not fit, the copy begins later, before it has fetched anything.
If they do fit, the node reaches the state that was then the newest without freeing a byte, and from there on is as well off as if it had copied that.

| not built | why |
| --- | --- |
| Empty the store when the replay stalls, and copy again | A node never gives up a sound log by itself, and a copy may have replaced its older one. |
| Stop pinning when the replay stalls, so that the log is reclaimed and a new copy begins | That copy needs room beside a full disk. It would also cost any node that is full for a moment a whole copy. |

**Tests.** `SmallDiskTest.aNewNodeWithRoomForTheOldestSnapshotButNotForTheLogBeginsLater` failed with one partition and with two. On real processes the three nodes are now ready in 5 to 6 s.

**Cost.** One more optional member of `Listing`. The sum leaves out what a replay could free on the way, so a node may begin later than it had to. It then answers `too_stale` for the older snapshots.

**What is left.** A replica that is too small even for the newest writes still pins its place, within the limits on age and bytes.

# One batch of patches left disks that took no delete

**Found by** the model tester of the core.

**How it showed.** Three disks of 200 MB had 35 MB free. One batch patched 3 kB into each of 10,000 listings. The disks filled, and from then on every delete was refused, also after a restart.

**Cause.** Patches that are made in place go from the log into each checkpoint, until a merge takes them in. Only the log was counted. The checkpoint did not fit, its tries spent the ballast,
and that stops the deletes and merges which would have made it smaller.

**Fix.** `Room` knows by how much the journals have grown since the last checkpoint.

- What the ballast will lack for a checkpoint of that size is kept free, like the headroom. A commit of listings or patches is refused unless it leaves that free, however large it is.
- A merge leaves room for the next checkpoint, without which its inputs never go.
- A merge's reservation, the choice of what fits, and the headroom all count the patches that it will take in.

**What failed.** With the first two alone, one case of the test still stuck: a merge that was given 112 KiB wrote 253, since its input was mostly patches.

**Tests.** `FullDiskTest.patchesLeaveRoomForTheirCheckpointAndSoForDeletes` failed in three of its five cases. 120 random mixes of disk, batch size and pace then passed, in one run that is not kept.
Before the [next fix](torn-batch-fills-disk.md) refined the rule, the tester's script was run: its batch is refused. Sent in ten pieces, four were taken, and deletes then freed the disks.

**Cost.** A patch needs three times its size free until a checkpoint has it, so a nearly full disk refuses patches sooner, and keeps fewer old snapshots. Speed was not measured.

**Left.** A disk that is stuck so already needs more space.

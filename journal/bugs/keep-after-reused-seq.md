# keep-after-reused-seq

**Found by** a model, working as a tester. Both nodes of a pair went back to older disks, and new writes took seq past that of the last backup. `take --keep 1` then removed that backup, which had the only copy of the lost writes.

**Cause.** A backup counted as superseded unless a recovery had given up its seq. But [old disks can lose a write unseen](old-disks-lose-write.md#what-is-left), and only the epoch in its token shows that.

**Fix.** The start of a backup now lists the epochs with their first seqs. An older backup is kept, with the usual note, if its seq belongs to another epoch than its token's.
We could have sent each token to the cluster in a read instead. That would take a request for each backup, and a key that may read.

**Test.** `BackupDownloadTest.soIsOneWhoseSeqWasIssuedAgain`.

**Cost.** That answer grows by about 30 bytes for each takeover. A node of 0.4.0 sends no list, so a `take` through one has the old rule.

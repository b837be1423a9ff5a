# A later backup replaced the one from before the upgrade

**Found by** the operator tester, a model.

**How it showed.** With writes stopped for an upgrade, the next scheduled backup had the same seq as the one that the changelog asks for, and was renamed over it. The old release could not restore it.

**Cause.** A description was named by its seq, and a rise of the formats or a change of the limits takes none.

**Fix.** A backup replaces only one with the very same files. Another of the same snapshot is `backup-SEQ-2.json`. Naming all by epoch and position was simpler, but the old releases
look for `backup-SEQ.json`, and going back is what that backup is for.

**Test.** `DownloadTest.aBackupOfTheSameSnapshotReplacesNoneThatDiffers`, which fails with the number fixed at 1. The script holds: 0.1.0 restores the first backup.

**Cost.** An idle cluster may keep a few more small descriptions. An old release's `take` does not see the numbered ones, and removes their files.

# A partitioned backup that was taken under writes could not be restored

**How it showed.** In [a recorded run](../recording-three-rows.md), by a model, `backup take` and `backup verify` succeeded, and `cluster up --from` then failed:
`prepared-4-713 is damaged: another group takes it`. It was the first such backup that the tester tried to restore.

**Cause.** A partition's image is of the end of a round, and may hold the `PREPARE` of the next. A restore drops that, so `Repartition` did not copy its file.
But the checkpoint's reader locates all of a `PREPARE`'s parts, and lets none be missing. So the restore failed, for any number of partitions, the backup's own included.

**Why no test saw it.** `RepartitionIT` stops writing before each backup. `JointBackupTest` takes backups among writes, and restored none. `verify` checks bytes, and opens no image.

| option | verdict |
| --- | --- |
| Let the reader go on without a lost `PREPARE` | No. A salvage shares that reader, and there the batches may have been acknowledged. |
| Leave the `PREPARE` out of the image | No. Backups that exist would stay useless. |
| Copy the file, as the `PREPARE`'s segments already were, and drop it after reading | Chosen. It costs one round's bytes, and earlier backups can be restored. |

**Test.** `JointBackupTest.oneThatIsTakenInTheMidstOfARoundIsRestoredWithoutIt` drops the votes, takes a backup, and counts what one, two and three partitions restore. All three failed before the change.

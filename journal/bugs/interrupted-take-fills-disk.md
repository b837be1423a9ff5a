# The files of killed runs made every later take fail

**Found by** the tester of restores, a model.

**How it showed.** Two runs were killed half-way, on a disk with room for two and a half backups. Every later one failed for lack of room.

**Cause.** Leftovers were removed only after a success.

**Fix.** Once it knows its snapshot, `take` removes what neither that nor any backup uses. In an object store it still waits for its description, since [a delete there may be late](../backup-names-in-object-stores.md).

**Test.** `BackupDownloadTest.whatInterruptedRunsLeftIsRemovedEvenByARunThatFails`.

**Cost.** The descriptions are read twice more.

# A killed run's description arrived after its files were gone

**Found by** a model that tested the first fixes of backups, on SeaweedFS. The first fix had left it, as harmless.

**How it showed.** `verify` and later runs exited with 1, and `--keep 3` removed a sound backup to keep this one.

**Cause.** A put can depend only on its own name, so the lock cannot fence it.

**Fix.** The next run records the killed one as abandoned before it deletes anything, and readers pass over its description. See [names in object stores](../backup-names-in-object-stores.md#the-second-design).

**Test.** `S3BackupTest.aKilledRunsLateDescriptionIsNoBackup`.

**Cost.** Two more puts for each run, and one more read for each listing of the backups.

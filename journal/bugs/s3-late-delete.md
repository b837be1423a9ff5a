# A killed run's delete removed a file of the next backup

**Found by** the tester of leads, a model, with a stand-in for S3.

**How it showed.** A delete arrived after the lease had ended. A restored cluster's `take` had reused that file meanwhile, and exited with 0.

**Cause.** Safety rested on a request ending within the lease. A client's timeout does not call a request back.

**Fix.** No name is used again once a run may have decided to delete it: see [names in object stores](../backup-names-in-object-stores.md). Descriptions had the same fault, for a late delete and for a late put.

**Test.** `S3BackupTest.aLateDeleteRemovesNoFileOfARestoredClustersBackup`, `aLateDeleteRemovesNoDescriptionThatIsTakenAgain` and `aLateDescriptionReplacesNoOther`.

**Cost.** Backups in an object store have format 3, which 0.4.0 cannot restore. A file that only an older backup has is copied again.

# `take` made the backup for going back unreadable to 0.4.0

**Found by** a model that tested the first fixes of backups, on SeaweedFS.

**Cause.** A backup of an idle cluster replaces the description that has the same files, and in an object store it always had format 3.

**Fix.** Such a repeat keeps the format of the one that it replaces.

**Test.** `S3BackupTest.anEarlierReleasesBackupThatIsTakenAgainKeepsItsFormat`.

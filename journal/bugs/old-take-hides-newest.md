# After a `take` of 0.4.0, a restore chose an older backup

**Found by** a model that tested the first fixes of backups, on SeaweedFS.

**How it showed.** A restored cluster had a backup of format 3. 0.4.0's `take` added a newer one, and the default restore had 20 of 30 listings.

**Cause.** 0.4.0 could read no description there, so it wrote generation 0, and backups were ordered by generation first. Damaged descriptions would do the same to any release.

**Fix.** A reader gives each cluster the greatest generation of its backups, and a greater one than its ancestors have.

**Test.** `S3BackupTest.theBackupOfAReleaseThatCouldReadNoOtherIsStillTheNewest`.

**Left.** 0.4.0 cannot refuse an unrelated cluster where it can read nothing. That cluster's backups are kept, and `--of-cluster` restores them.

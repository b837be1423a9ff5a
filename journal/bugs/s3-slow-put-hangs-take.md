# With slow puts, take only renewed its lock

**Found by** the tester of restores, a model, with a proxy before SeaweedFS.

**How it showed.** With puts of 8 s, `take` copied nothing and never ended.

**Cause.** Before each change it renewed until a renewal had been asked for under 7.5 s ago.

**Fix.** That timer is gone, since [a late request does no harm](../backup-names-in-object-stores.md). One renewal confirms the lock, however long it takes.

**Test.** `S3BackupTest.slowPutsConfirmTheLock`.

**Cost.** None.

# A bucket with Object Lock refused every take

**Found by** the tester of restores, a model, with a proxy that applied S3's rule. Neither the bug nor the fix was tried on AWS.

**How it showed.** The first put got 400 `InvalidRequest`.

**Cause.** The lock built its own put, with no `Content-MD5`.

**Fix.** `S3Storage.put` builds them all.

**Test.** `S3BackupTest.everyPutHasTheChecksumThatObjectLockRequires`.

**Cost.** None. Such a bucket retains each version of the lock, which is 36 bytes every 3 s of a run.

# One flipped bit in an object store ended every later `take`

**Found by** a model that tested the first fixes of backups, on SeaweedFS. The fix of [`s3-take-trusts-damage`](s3-take-trusts-damage.md) caused it.

**How it showed.** Each run failed with "Premature EOF" and made no backup, and `verify` listed none.

**Cause.** `take` now reads the last backup first. Our stand-in for S3 served the wrong byte, but a real store checks its data and cuts the answer short. That was taken for a failure of the network.

**Fix.** An object that the store describes and will not send, by three cuts at one offset or by repeated 500s, is damaged, like a file that opens and cannot be read. A wrong verdict costs a copy.

**Test.** `S3BackupTest.anObjectThatTheStoreCannotServeIsCopiedAgain`.

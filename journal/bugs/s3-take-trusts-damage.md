# One bad byte in an object store spoiled every later backup

**Found by** the tester of carried issues, a model, with a stand-in for S3.

**How it showed.** Each `take` exited with 0 and reused the object, even after `verify` had named it.

**Cause.** Only its length and the digest in its metadata were compared. Those say what was written, and not what is there. So does the store's tag.

**Fix.** `take` reads an object before it reuses it, and writes a damaged one again under its name, which mends the older backups that share it.
In a directory too, it then checks the other backups that it keeps, with `verify`'s own code. If one cannot be restored it exits with 1 and names it. Its own backup is made first, so old damage stops no new backup.

**Test.** `S3BackupTest.aDamagedObjectIsMendedForEveryBackupThatHasIt` and `BackupDownloadTest.aKeptBackupThatCannotBeMendedFailsTheRunOnceItHasTakenItsOwn`.

**Cost.** Each run reads the earlier files of all kept backups, which from a bucket is a download. The time was not measured. A mark left by `verify` would be cheaper, but would miss all damage since it last ran.

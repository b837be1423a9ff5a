# A repeated unlock freed the next holder's lock

**Found by** the tester of leads, a model, with a stand-in for S3.

**How it showed.** The answer to one unlock was lost, and the SDK's repeat deleted the lock of the next `take`. A third ran beside that one. All exited with 0, and the only backup had none of its files.

**Cause.** The unlock was a plain delete. A holder also believed a renewal for 7.5 s, and wrote and pruned meanwhile without asking.

**Fix.** The unlock is a conditional put that names no holder. Before and after writing a description, and between choosing what to delete and deleting it, a run renews the lock. Only an unbroken holder can.
A delete with `If-Match` was passed over: a store that ignores that condition would do so silently, while conditional puts are required already.

**Test.** `S3BackupTest.noRepeatOfOneHoldersRequestsFreesTheNextOnesLock` and `aHolderWhoseLockWasTakenDeletesNothing`.

**Cost.** `tessera.lock` stays in the bucket. 0.4.0 takes a freed lock for a held one, and waits up to 30 s. Its own repeated unlock can still remove the lock, and the holder then fails and harms nothing.

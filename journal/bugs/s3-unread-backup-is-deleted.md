# `take` deleted a sound backup that it could not read for a moment

**Found by** a model, working as a tester, with SeaweedFS and a proxy. A run was killed just after its description, and the next got 500 for that description. With no `--keep` it deleted the backup, and exited with 0.
The design of `tessera.run` caused it.

**Cause.** A run whose description is absent is listed as abandoned. One that could not be read counted as absent.

**Fix.** No run is abandoned while any description is unread. No file is removed then either.

**Test.** `S3BackupTest.aKilledRunsBackupIsKeptThoughTheNextCannotReadItAtFirst`, which fails without it. The script holds.

**Cost.** If the unread description is another's, and the killed run's own arrives after its files have gone, `verify` and `take` report that backup as damaged.

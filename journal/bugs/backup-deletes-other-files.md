# `take` deleted the operator's own files

**Found by** the operator tester, a model.

**How it showed.** `secrets-1.20270106`, beside the backups, was gone after a backup.

**Cause.** A pattern of its own said which files were the backup's, and eight digits of a date are also eight hex digits.

**Fix.** A file is the backup's only if `PartId.parse` takes its name, as it must for a description to list it. A `backup-20270106.json` that describes no backup is reported and never removed.

**Test.** `DownloadTest.otherFilesAreLeftAlone`, which fails with the loose pattern. The script holds.

**Cost.** None.

# One unreadable sector in the directory of backups failed every take

**Found by** the operator tester, a model, by reading `Shelf.isSound`.

**How it showed.** In unit tests, `take` ended with the read's error, whether that came from a file, a partial file or a description. `verify` makes the same calls.

**Cause.** Only wrong bytes counted as damage.

**Fix.** So does a file that opens and cannot be read. A data file is fetched again, and a description is listed as damaged. A failure to open one, as for lack of permission, still ends the command with its cause.

**Test.** `DownloadTest.aFileThatCannotBeReadIsFetchedAgain` and `aDescriptionThatCannotBeReadCountsAsDamaged`. A link to a directory stands in for the sector.

**Cost.** A partial file is read once more before it is resumed.

# A backup did not state its format

**Found by** a model that tested the operator's tools of 0.6.0.

**How it showed.** A backup that only 0.6.0 could read said that it had format 1. The `verify` of 0.5.0 called it damaged.

**Cause.** The description's format went only by the description's own members. Format 4 was declared, and never written.

**Fix.** The node gives its log's format, and a backup of log 6 or 7 states format 4 or 5. This release tells a newer format from damage. 0.6.0 cannot be taught that, and still calls a backup of format 5 damaged.

**Test.** `BackupDownloadTest.aBackupStatesTheFormatThatItsFilesNeed` and `aNewerFormatIsNotCalledDamage`.

**Cost.** None.

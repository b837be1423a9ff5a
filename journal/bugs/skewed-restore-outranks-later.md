# A little skew put a restore up to a day ahead

**Found by** the tester of the fixes to shipping, clients and backups, a model. [My fix for reused epochs](restore-reuses-epoch.md) had caused it.

**How it showed.** The backup's clock was five minutes fast. The restore's epoch lay nine hours ahead, so a second restore that day, from a fresh copy of the directory, started below it.

**Cause.** Any clock behind the backup's time counted as wrong, and its time of day was added to that time.

**Fix.** A clock within a day of the backup's is believed: it is unique and rises by itself. The tester proposed a spread no larger than the skew, but a modulus that changes with the clock does not keep the order.

**Test.** `ShelfTest.aBackupWhoseClockWasFastPutsNoRestoreAboveALaterOne`; I did not run it without the fix. The script showed the bug before, and holds.

**Cost.** A restore under a clock that is hours slow may start below an earlier restore of those hours that left no note and no backup.

# A backup whose own disk hung kept the node's files for ever

**Found by** the operator tester, a model, by reading `Held.renew`. It was the stated cost of [an earlier fix](bug-backup-cannot-mend-large-file.md).

**How it showed.** In a unit test, a hold went on being renewed while the command did nothing. The node lets go of a backup that is unread for a minute, and that never happened.

**Cause.** The renewals came from a thread of their own, which shows that the process lives and not that it gets anywhere.

**Fix.** The thread is gone. The only long work without reads is checking a file of the directory, and that renews the hold as its bytes arrive.

**Test.** `DownloadTest.aHoldIsNotRenewedByACommandThatStandsStill`. `aHoldIsRenewedWhileAFileOfTheShelfIsChecked` replaces the test of the thread.

**Cost.** A `take` whose disk stands still for a minute fails, and must be run again. It then goes on from its partial files.

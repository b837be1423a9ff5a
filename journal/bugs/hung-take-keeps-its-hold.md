# A backup whose own disk hung kept the node's files for ever

**Found by** the operator tester, a model, by reading `Held.renew`. It was the stated cost of [an earlier fix](backup-cannot-mend-large-file.md).

**How it showed.** In a unit test, a hold went on being renewed while the command did nothing. The node lets go of a backup that is unread for a minute, and that never happened.

**Cause.** The renewals came from a thread of their own, which shows that the process lives and not that it gets anywhere.

**Fix.** The thread stops renewing after ten minutes in which nothing was read from the node or from a file of the directory.

**A wrong first fix** dropped the thread, and renewed only as bytes were checked. A disk that stood still for one minute then cost the backup.
That is just how the earlier bug's script shows it, with an `open` that takes 65 s, as reading the script afterwards made plain.

**Test.** `DownloadTest.aHoldIsRenewedOnlySoOftenWithoutProgress`.

**Cost.** A `take` whose disk stands still for eleven minutes fails, and must be run again. It then goes on from its partial files.

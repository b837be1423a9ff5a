# One large damaged file made every later backup fail

**Found by** the second operator tester, a model.

**How it showed.** `take` read the damaged file again while the node held the backup. That took over a minute, the node let go, and the answer was `snapshot_expired`.

**Cause.** Only reads renewed the hold, and the command does other slow things while it has one.

**Fix.** `Held` renews it every 15 s from a thread of its own. Remembering both verdicts, as proposed, would have left files that only older backups name, and the comparison of digests.

**Test.** `DownloadTest.aHoldIsRenewedWhileNothingIsRead`, which times out without the thread.

**Cost.** A command that hung on its own disk kept its hold, until the renewals [were bounded](hung-take-keeps-its-hold.md).

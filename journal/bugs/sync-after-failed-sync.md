# A sync that followed a failed one vouched for what was lost

**Found by** seed 8604 of the cluster's simulation, once [failed syncs stranded their pages](failed-sync-trusted.md) as in Linux. It was not shown on real processes.

**How it showed.** A node answered a fence with a log of ten records. After a power cut the seventh was damaged, though the header said that it was synced.

**Cause.** A background sync of the log failed while the node's loop was paused. On waking, the loop synced the same file itself before it had heard of that. The second sync succeeded, since the failure is reported once.
The process then ended, as it should, but had already spoken.

**Fix.** The syncs of one file take turns, and a failure is the answer to every later one (`Syncs`). That covers the data files and `identity`, which three threads sync. An exemption for a full disk [proved needless](failed-sync-trusted-elsewhere.md).

**Tests.** The seed failed before and passes. `SyncsTest` has the rule; it was not run without it, as the class is new. Nothing tests the taking of turns. A reviewing model also found that no sync throws the exception for a full disk, so that exemption can go.

**Cost.** A sync on the loop waits for one of the same file that is under way. Not measured.

## A fault of the checker, in the same run

Seed 6827 reported `MONOTONIC` for a node that had restarted. The checker numbered a node's processes by the size of a map of start times. The node had once started twice at one instant, so its next start got the same number,
and two processes were taken for one. It counts from the last number instead. `CheckerTest` has the case.

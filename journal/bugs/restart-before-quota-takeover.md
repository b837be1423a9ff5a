# A batch that fitted no standby's quota stopped the cluster after a restart

**Found by** the model that fixed [the first quota bug](quota-wedges-cluster.md), which left it open.

**How it showed.** A batch of 22 MB met both standbys' quotas, and all nodes restarted before the takeover that would drop it. Nothing committed again, not even a delete.

**Cause.** Restarted standbys may have old disks, so their word cannot show that the primary's last records were not committed. Those were kept, and no standby could take them.

**Fix.** The primary now gives that evidence itself. Before it has over a third of a MiB uncommitted, and whenever room is short, it notes a `CommitLimit` on its disk. It commits nothing past that until a standby has the records and it has synced a higher limit.
A fenced node reports its log only up to the limit, and a candidate drops what no answer names. For every commit it is as if the primary had synced those records last, and a crash had lost them before. So no promise about data is weaker.

A second fault showed once the tests no longer raised the quota. A node whose ballast met the quota at its start believed the file system's free space for another 250 ms, and let puts into its reserve.

| passed over, by reasoning | why |
| --- | --- |
| Trust the primary's commit marker | It is not synced before an answer. Syncing it would slow every commit. |
| Have standbys hold real room for all that is uncommitted | That is up to 256 MiB of zeros, or a new exchange before each large record. |

**What failed.** At first a node dropped the records as soon as it was fenced. In 2 of 200 simulated runs the fence came after a later primary had adopted and committed them from a standby. No write was lost, but a copy was, so now only a candidate drops them.
A limit for large records alone left small puts that were logged just before the quota was known.

**Tests.** `QuotaTest.aRestartInTheMidstLosesNothing` no longer raises the quota in the 12 cases in which it had to. `soDoesOneOfThePrimaryOrOfItsStandbys`, `CommitLimitTest` and the weakening `COMMIT_PAST_LIMIT` are new. The storms have small margins, so they set limits all the time.

**Cost.** A commit of over a third of a MiB waits for one more small sync on the primary. Its effect on the top write rate was not measured. 0.4.0 ignores the stamp.

# recovery-keeps-batch-over-quota

**Found by** a model, as the cost of [an earlier fix](recovery-past-commit-limit.md), and then shown in the simulator and on real processes. It is open.

**How it shows.** A batch meets the quotas of both standbys, and those are lost before the takeover that would drop it. `recover`, with an empty node under the same quota, gets no standby, and nothing commits.
No write is lost. The same recovery succeeds under a higher quota, or without that batch.

**Cause.** A forced claim and a new cluster keep the records past the old primary's commit limit. A later primary may have committed them, and this may be their last copy.

**No change was tried.** These were weighed on paper.

| option | why not |
| --- | --- |
| Drop those records, as a takeover does | That was the earlier bug, which could lose an acknowledged write. |
| Drop them if the coordinators list no later primary | If the disk is an old copy, its limit is old too, and they may have been acknowledged. A lost record shows nothing. |
| Let the operator name them in `--give-up` | It is safe, and the likely fix. But the poll, the fence and the forced epoch must all agree on the shorter log, and their disagreement caused the earlier bug. |

**Test.** `known-issues/run recovery-keeps-batch-over-quota` is expected to fail.

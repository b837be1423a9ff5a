# recovery-keeps-batch-over-quota

**Found by** a model, as the cost of [an earlier fix](recovery-past-commit-limit.md), and then shown in the simulator and on real processes. It is fixed in 0.6.0, as the last section says.

**How it shows.** A batch meets the quotas of both standbys, and those are lost before the takeover that would drop it. `recover`, with an empty node under the same quota, gets no standby, and nothing commits.
No write is lost. The same recovery succeeds under a higher quota, or without that batch.

**Cause.** A forced claim and a new cluster keep the records past the old primary's commit limit. A later primary may have committed them, and this may be their last copy.

**No change was tried for 0.5.0.** These were weighed on paper.

| option | why not |
| --- | --- |
| Drop those records, as a takeover does | That was the earlier bug, which could lose an acknowledged write. |
| Drop them if the coordinators list no later primary | If the disk is an old copy, its limit is old too, and they may have been acknowledged. A lost record shows nothing. |
| Let the operator name them in `--give-up` | It is safe, and the likely fix. But the poll, the fence and the forced epoch must all agree on the shorter log, and their disagreement caused the earlier bug. |

## The fix

The recovery still keeps those records at first. If no standby then takes the log for 15 s, and one that has all before them lacks room, `OversizedTail` ends the forced epoch, cuts the holder's own log at its limit, and calls the roll again.
The poll, the fence and the next epoch so see one log, and have nothing to disagree on. The epoch had sent no group to the coordinators, so it had committed nothing.

It cuts unasked only if the coordinators list the holder's disk as the last primary's. Otherwise the operator must add `--give-up last-batches`.
The objection of an old copy remains in one form: the copy was taken while that very batch was in flight, all its standbys are lost, and it fits no new one. Such a copy has lost all later writes anyway, and this is the loss of one taken a moment earlier.
That did not stand. A tester [lost an acknowledged batch so](old-copy-drops-acknowledged-batch.md), and now the operator must always name it.

**Test.** Two scenarios of `RecoveryPastCommitLimitTest`, a weakening, and `known-issues/run recovery-keeps-batch-over-quota`.

**A second fault,** which that script showed in two runs of three. The dropped batch stayed in the holder's log file, and counted as room that a standby must have too. So the new primary took only deletes that free room, and had no room for the merge that would free the file.
After a takeover that was hidden by a handover, which needs two standbys. `DiskCapacity` now leaves dropped records out.

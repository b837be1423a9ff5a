# old-copy-drops-acknowledged-batch

**Found by** a model tester, on real processes and in the simulator. It came with [an earlier fix](recovery-keeps-batch-over-quota.md), so no release has it.

**How it showed.** The primary's disk was copied while a batch of 2,800 listings was in flight, and the batch was then acknowledged. All disks were lost, the copy was put back, and the new standby had a small quota.
`recover --accept-data-loss` succeeded, and none of the batch was left. Its token got `write_lost`, so no answer was wrong.
But that command gives up only what the lost nodes alone had. This write was on a running node, and a larger quota would have saved it.

The second run lost it in the same way, after another node had acknowledged the batch and handed the role back.

**Cause.** `OversizedTail` cut the log unasked if the coordinators listed the holder's disk as the last primary's, since that primary would have raised its commit limit before it acknowledged anything.
An old copy has the same disk id and an old limit. The hole was also wider than was thought: a copy of a stopped node would do, if another node then committed the batch and the first led again later.

| option | verdict |
| --- | --- |
| Also require that the group was listed in the batch's epoch | It closes the wider case, and not the one that was shown. |
| Tell an old copy from the disk itself | Nothing outside the lost nodes records that the limit was raised. |
| **Always ask** | Chosen. The refusal offers more space or `--give-up last-batches`. It costs an operator one more command, in a recovery that is already by hand. |

**Tests.** `RecoveryPastCommitLimitTest.anOldCopyOfTheLastPrimaryMayHoldItsLastCopy` failed with "n1 lost 1:5, which it had synced". It now gets the refusal, makes room, and finds the batch.
The scenario that expected the unasked drop now expects the refusal first, and the script of the earlier bug passes the option. `known-issues/run old-copy-drops-acknowledged-batch` is the real case.

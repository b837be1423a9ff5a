# The third fixes of 0.5.0: what testing them showed, and what is left

Testers and fixers are models.

## The whole run failed

On `9bce4d59` it failed `CheckpointTest`, five weakenings, and seeds 2104 and 2641 of `partitions`. So it ran no acceptance test. Seed 2641 says "n1 lost 2:11, which it had synced", while n1 wants record 12.
`LastCopyScenario` then got a longer wait, three weakenings were edited, and `CheckpointTest` expects the leader's epoch. Nobody has reviewed those, and **`COPY_OVERWRITES_THE_OLD_LOGS_FILE` is still not caught.** [The earlier changes were reviewed](review-of-tests-changed-for-0.5.0.md).

In both seeds `SyncedIsKept` fails for a node that restarts and takes the second record of its newest log file for damaged. The cause is not traced.

## Found, and with no row or script in the known issues yet

| bug | seen | likely cause |
| --- | --- | --- |
| **Since `257588d8`,** a new node whose disk fits the oldest snapshot, but not the replay, never gets ready. | 4 nodes of 4 | Only `StateTransfer` counts a lack of room in `CopyAttempts`, and the node goes on pinning. [Fixed since.](bugs/copy-has-no-room-to-replay.md) |
| **Since `16bb0146`,** a replay of patches fails with "its log has gone back" after one fast timestamp. | 2 of 2 | `FieldVersions.conflictWith` compares fields that the patch does not name. |
| **Since `16bb0146`,** a filtered sink of compacted patches stays failed once `min.compaction.lag.ms` is raised. | 2 of 2 | The checkpoint keeps the 0. |
| Deleting the offsets hides a tail that Kafka lost and wrote again. | 2 of 2 | `resume` resets the position before `requireSameLog`. |
| A disk of 24 MiB stays full after large batches, though nearly all is deleted. | 2 of 2 | Inline parts keep whole log files, and no room is left to move them. [Fixed since.](bugs/large-batch-leaves-no-room-to-free-it.md) |
| `settle` says `never_applied` of acknowledged writes whose records a recovery gave up. | once | The keys go with the records. [Fixed since.](bugs/lost-writes-settle-never-applied.md) |
| A restored partition with a zeroed log file cannot be recovered as advised. | once | `RoundsEnd.isSalvaged` needs a round above 0. [Fixed since.](bugs/salvage-before-first-round.md) |
| A held patch that is nested to the limit fails `tessera export`. | repeated | Its row is one level deeper. |
| After a flapping link healed and its relay died, a standby served no fresh read for 40 s. | once | `d5f0489a` may keep the dead relay. |

Also open: a recovery can keep [a batch that fits no quota](bugs/recovery-keeps-batch-over-quota.md), and reachability has no single owner. The fixes of the lease, far zones, names and slow coordinators have had no real test by anyone else.

## In the history, and not in the tree

- `0f62cb21`, for `remounted-disk-never-rejoins`. Its script held, and one new test failed. It has [since been finished](bugs/remounted-disk-never-rejoins.md).
- `81baca19`, for `damaged-record-needs-new-cluster`. Seven of its 23 scenarios fail.

## What held, before these fixes

[The sweep](runs/fault-sweep.md) had 139 faults with two partitions under a light load, and no broken promise in 22,034 writes and 93,135 reads. Six cases were late, on saturated cores. The tester had raised its limit for a slow disk from 12 s to 20 s.

Of the 121 cases that first showed the bugs of 0.4.0, 102 held on `c06ec427`. Thirteen showed bugs that were then open, or that no safe design can mend. Six could not tell, and need new set-ups: torn batches after swapped addresses (two), a forgotten fence, `--keep` after a recovery, mixed releases, and the floor's long poll.

# Review of the tests that were changed for 0.5.0

A model that had written none of the changes read them, from `d6ce4bc0` to `e06984d8`. It ran no test, script or weakening.

## Weaker than before

| change | what is lost | verdict |
| --- | --- | --- |
| `slow_coordinators_lose_quorum.py` is deleted | It required a takeover within 100 s while every sync took 1.2 s. The two new cases of `ClusterRecordStoreTest` each check one limit. Neither has a takeover, and the election's limit has no test. | Not as strict. Keep the script as a case that must pass. |
| `name_lookups_have_no_fallback.py` is deleted | In `FailedLookupsIT` a lookup fails at once. It has no silent first server and no write through a standby during the failure, and allows a takeover 90 s where the script allowed 15 s. | Not as strict. The same remedy. |
| Five bounds of `PinsTest` | A snapshot may expire later, as listed below. | Accepted, as the [cost of a fix](bugs/unheard-use-not-counted.md). A cut-off node serves until `--max-lag`, and each read begins a lease, so the old bounds contradicted that promise. The manual's bound on a silent node's pins grew with them. |
| `ASK_ONLY_THE_NAMESAKE` | It also accepts "a takeover is in doubt", so it need no longer show conflicting commits. | Accepted. The scenario is unchanged, and forbids any takeover. |
| `NEW_PRIMARY_RECLAIMS_AT_ONCE` | It removes two guards, so it no longer shows that the first lease is needed by itself. | Accepted. The new guard keeps the same snapshots. |
| `LargeRecordTest` | A standby now holds the record too. No case of this class restarts with it on the primary alone. | Accepted. That record was never acknowledged, so it was wrong to require its commit. The slow links and the 90 s remain. The old set-up deserves a case that requires only that the cluster heals. |

| case of `PinsTest` | before | now |
| --- | --- | --- |
| `aNodeThatKeepsFallingSilentCostsOneMoreLeaseAtMost` | 10 s | 15 s |
| `aPageReadDuringACutKeepsItsSnapshot` | 12 s | 17 s |
| `aReplicaThatHearsNothingHoldsNothingPastItsLease` | 5.5 s | 10.5 s |
| `thePinOfAPausedReplicaEndsWithItsLease` | 8 s | 10.5 s |
| `aPinEndsWithItsLeaseUnderALatelyCopiedPrimary` | 8 s | 13 s |

None grew by more than the lag limit of 5 s. Four of the names still state the old bound.

## As strict as before

| change | why |
| --- | --- |
| `SettleTest`, `RepeatedKeyTest` | Only the set-up waits longer, and it still asserts that the log is reclaimed. The flood of keys is four times as long, and four more deletes follow it. |
| The rest of `PinsTest` | Longer set-ups, one more assertion, and a copy of the newest state, which keeps four cases' premise. |
| `MovedMembersTest` | It requires one more refusal, and the same outcome. The operator must now give up both standbys' old machines. |
| `PeerNetworkTest` | It requires exactly two reports, and still none for a quiet link. `SimulatedNetwork` makes the same earlier report. |
| `stopped_cluster_gives_no_backup.py`, replaced in `BackupIT` | The script was wrong: a waiting cluster cannot show that a backup is whole, so a plain `take` is still refused. The new case takes one with `--best-effort`, restores it and reads the last write. `BestEffortBackupTest` has the script's three nodes. |
| `FreshnessTest`, `LastCopyTest` | Refusing `NOTE_COMMIT` keeps their premise, a reused seq. The assertions are unchanged. |
| `SickLinkTest` | Every node must now write and read before the detour's name is checked. That check comes 0.5 s a node later. |
| `GroupRecoveryTest` | It has one more assertion. `assertGoesOn` is as it was before `7342ea80`: the last write must show at once, and health is checked before that write only. |
| `FoundingRaceTest` | It has more racing restores, and the same assertions. |
| `OneFloor` | After a recovery the oracle learns of committed floors that it had missed. No check is removed. As before, this invariant compares no floors after a recovery. |
| `GroupRecovery` | It gives up old machines only if they have moved, so other recoveries must succeed without that. |
| `RollingUpgradeIT` | It compares the logs' commit flags again. |
| `ACK_AFTER_FENCE`, `MEMBER_ONLY_POLLED`, `ONE_STANDBY_RENEWS` | They follow the code, with the same scenarios and symptoms. |
| `DashboardIT`, `StatusCommandTest`, `CheckpointTest`, `MixedUpBackupTest`, `JointBackupTest` | Only added cases and changed signatures. |

`FLAPPING_LINK` is a new fault of the random runs. So seeds 6386 and 7795 of `FoundBySimulationTest` may no longer reach their bugs, and need scripts.

## Five testers' scripts that can no longer tell

Each one's set-up is outdated. The causes are inferred from the scripts, their logs and the fixes.

| script | why it is wrong | the project's test |
| --- | --- | --- |
| `swapped_addresses_tear_batch.py` | It waits for builders while the primary's group is paused, and a restarted partition now waits for that group. | `SwappedAddressesTest.aBatchIsWholeThoughEachBuilderGetsTheOthersProposal`, and `aBuilderRefusesAnotherPartitionsProposalFromThePreviousRelease` for one way. As strict about the batch, but simulated. |
| `restart_forgets_fence.py` | It waits for a builder while the partition is cut off from the new primary. | `GroupRecoveryTest.aPromiseOutlivesARestart` hands the late round to the restarted builder. As strict about the fence, but simulated, and it does not end with a write as the script does. |
| `keep_after_partitioned_recovery.py` | Past a lost record, `recover` now requires `--new-cluster`. | **None is as strict.** `GroupRecoveryTest.aRoundThatNoPartitionHasIsGivenUpWholeAndItsSeqIsPassed` checks the seqs given up, and `BackupDownloadTest` checks `--keep` against a fake node. No test runs `take --keep` after a partitioned recovery. Port the script with `--new-cluster`. |
| `releases_answer_differently.py` | It was run beside 0.3.0, and only 0.4.0 may run beside this release. | `MixedAnswersIT` is stricter: whole answers to nine queries, beside the real 0.4.0. |
| `floor_outlasts_poll.py` | It gives no verdict if all is committed after more than 45 s, and that took 98 s. | `KafkaVersionsIT.recordsBelowTheFloorAreCommittedAsTheyAreWorkedOff` requires a commit in the midst of 300,000 records. As strict about the cause, though it does not wait for the last record. |

## Not reviewed

Six more scripts left `known-issues`, and were not compared with any replacement: `copied_node_lacks_leased_snapshot.py`, `flapping_link_gets_no_detour.py`, `primary_moves_to_far_zone.py`, `returned_standby_renews_no_lease.py`, `unheard_use_not_counted.py` and `lone_standby_stops_reads.py`.
The last was closed by [changing the manual](bugs/lone-standby-stops-reads.md), and the cluster behaves as it did.

## What was done about it

Three scripts are in `known-issues/fixed.txt`, whose cases must pass. A model that had not written the review ran them on four busy cores.

| script | result | in `bin/test` |
| --- | --- | --- |
| `slow_coordinators_lose_quorum.py`, unchanged | Writes were back after 46 s, of 100 s allowed. | No: it judges by the clock, so it runs by name. |
| `name_lookups_have_no_fallback.py`, unchanged, with and without `--first` | The takeover took 1 s, of 15 s allowed. | No, for the same reason. |
| `keep_after_partitioned_recovery.py`, with `--new-cluster` | It passes, and fails once `sharesHistoryWith` ignores the last inherited seq. It also requires that `--keep` removes the new cluster's older backup. | Yes. A wait that runs out gives no verdict. |

## Second review, from `e06984d8` to `591fa96e`

A model that had written none of these changes read them, and wrote this section. On `b155b19d` it ran the `LastCopy` tests, `NewPartitionedClusterTest`, `LostKeysTest`, `TornLogFileTest`, `RecoveryPastCommitLimitTest` and eleven weakenings.
The tests passed, and the weakenings were caught. It also made edits of its own to copies of the product, to see what the tests notice. It ran no test of `kafka`, `cli`, `verify` or `acceptance`.

### Weaker than before

| change | was the old one wrong? | what is lost | smallest remedy |
| --- | --- | --- | --- |
| Three scenarios of `LastCopyTest` now look for the write in a copy | Yes. They required that the node serves nothing, which was [the bug](bugs/remounted-disk-never-rejoins.md). | They used to find the write in the node's whole store. Their stores hold only a log, so nothing shows that the copy has the checkpoint and the parts. With those left out of `DoubtedCopies.keep`, all three pass, and so do the three new ones. | Begin `aPrimaryThatStartsEmptyAndThenOnItsOwnDiskRejoins` with `startWithoutTheFirstRecords(3)`. Tried: it passes, and fails with that edit. Add the edit as a weakening. |
| `DoubtedTails` is deleted, with `hasDoubtedTail`, `epochThatPassedOver` and `hasClaimBetween` | Its emptying of disks is obsolete, and it is stricter that nodes rejoin unaided. The two invariants lost only queries, and no check. | It helped only a node whose write a takeover in doubt had passed over, so any other that was declined failed the run. Such a node now makes a copy and rejoins unnoticed. With the tests for doubt removed from `Child` and `Subscription`, `cluster` seeds 0 to 38 pass, though 2, 25 and 26 make copies that they otherwise do not. So do 87 cases of five classes, `CommitTest` and `LastCopyTest` among them. The harm would be disk space and a false alarm, not a lost write. | Require that no disk has a subdirectory in a scenario where a plain takeover drops a tail. For the random runs, an invariant: a copy needs a claim in doubt after its write's epoch, which is the deleted `hasClaimBetween`. Not tried. |
| The port of `keep_after_partitioned_recovery.py` | Yes. Its recovery, past a lost record, is now refused. | The faults and the final check are the original's, and it also checks the cluster id and a removal. But a new cluster's backups are spared by `sharesHistoryWith`, and [the bug](bugs/keep-after-partitioned-recovery.md) was in `EpochHistory.givenUp`. Only the simulator and a fake node test that path, each its own half. The port also retries the later backups for 90 s, where the original tried once. It passed on an unpacked release, in 38 s, and was not run without the fix. | A second case that keeps the coordinator's disk, and recovers without `--new-cluster`. Not tried. |
| `LOST_KEYS_PASS_FOR_UNUSED` | Its text no longer matched. | It now removes the note at all four places, so it no longer shows that the one in `align` is needed. Without that one alone, all 44 cases of `LostKeysTest`, `BestEffortBackupTest` and `NewPartitionedClusterTest` pass. | Accepted, since the keys' answers stay right in those cases. That note is either redundant or untested. |

### As strict as before

| change | why |
| --- | --- |
| The two waits in `LastCopyScenario` | The old set-up had lost its premise, since a copy now begins at the oldest snapshot. With it the three scenarios still pass, but `COPY_OVERWRITES_THE_OLD_LOGS_FILE` and `LOG_STAYS_ASIDE` are not caught. With the waits both are. No assertion or limit changed. |
| `withNoRoomForACopyItKeepsItsLogAndServesNothing` | It keeps the old assertions for a node that cannot copy, with "is short of disk" as the trouble. `untilTheCopyIsWholeItKeepsItsLogThroughAPowerCut` keeps them all. |
| `PROMISE_NOT_STORED` | With the first edit alone the scenario passes, since `barEarlierReleases` stores the promise by the way. The second edit closes that path. The scenario and the symptom are the same. |
| `SAME_INCARNATION_AFTER_RESTART`, `TORN_BATCH_IS_HONOURED` | The same edits, matched to the new text. Both are caught by the same symptoms. |
| `aNewClusterThatHasAllKeysVouchesForThem`, renamed | It was wrong: no new cluster can know that it has all keys, and `LostKeysTest.inANewClusterFromOlderLogs` has one that has not. The new case bounds the time on both sides, and a plain takeover must still vouch for all keys. |
| Seeds 6386 and 7795 | Both still pass, so no failure was hidden. Without `keepRecordsToCover` the new case of `RecoveryPastCommitLimitTest` stalls, and without `supplyFirstMark` `TornLogFileTest` fails. |
| `CheckpointTest` | It still compares the exact text, which has two more numbers and the prefix `tessera-4`. 0.4.0 wrote no `tessera-3`. |
| The oracle's `Phrases` | It reads HTML in `words` as it did in a phrase. The old reading was [the product's bug](bugs/words-with-entities.md). As before it borrows `shown` and `CertainWords` from the product, so the independent check is the ten new rows of `GuessesTest`. |
| `ExportsTest` | One input gained origins, and the expected output is the same. |
| `known-issues/run`, and `remounted_disk_never_rejoins.py` in `fixed.txt` | A fixed case that shows its bug now fails the command. The script changed only in its description. It is `slow`, so it runs only by name. The two restored scripts are as they were at `d6ce4bc0`. |
| `SimulatedDisk` | It only gained copies. No fault reaches one, and `FileDiskTest` has no power cut, so nothing tests the syncs of `DirectoryCopy`. |
| Every other changed test | Only added cases, inputs and assertions. `RecoveryPastCommitLimitTest` makes the same set-up in two steps. |

### What was done about it

The scenario now begins without the first records, and `DOUBTED_COPY_HAS_ONLY_THE_LOG` is a weakening. `SeqJumpsOnlyInDoubt` fails any run in which a copy is made with no claim in doubt.
The second case of the port was tried. With the coordinator's disk kept, `recover` is refused and names `--new-cluster`, so that set-up cannot reach the old path either.

## Third review, from `d13bf54a` to `850d30e6`

A model that had written none of these changes read them, and wrote this section. It ran `GroupRecoveryTest`, `LeapWithoutCoordinatorsTest`, `LeaseStandInTest`, `WritesTest`, `UnsettledWritesTest`, `OriginsTest` and `FullDiskTest`, which passed. It ran no weakening, and no test of `kafka`, `cli`, `verify` or `acceptance`.

| change | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `GroupRecoveryTest.assertGoesOn` | Yes, and [the stated cause](bugs/read-without-token-in-a-scenario.md) is true. In a trace of seed 1 the simulator draws 33.2 ms for the sync of the builder `n4`. After 20 ms its standbys have synced record 15 and it has not. It commits as that sync ends, and shows the sale with no read to prompt it. No product fault is behind it. | In what is promised: the stocks are the same, and both builders must honour the token. It allows 120 ms for 20, a bound that was never promised. Other scenarios still call `stock` 20 ms after `save`, and can fail in the same way when the draws shift. |
| `WritesTest.aRefusalThatIsRememberedSettlesAnOpenOutcome` | Its script had no answer for the new settle. | Yes, the assertions are the same. It does not check that the added requests are settles, but `aRepeatIsRefusedOnlyIfKeysAreKeptSinceItsFirstTry` gives `keys_kept_ms` only to one. |
| `SimulatedTask.commitAll` | No, `Brokers` gained a method. | Yes. An evicted task still writes, as before. Throwing there would have ended those writes, and weakened the test. So the model does not cover a refused commit before a write. |
| `RecoveryTest.norIsItWhenItsBatchIsRepeatedAfterItWasSettled`, added and then deleted | It tested a fix that was undone. | A settle always answers through `CommitWaiters`, which still gives the time. |
| Every other changed test | No. | Yes: added cases, renames, the same 35 s in another unit, and the second review's remedies. |

Reading `591fa96e` and `29137749` showed no way to two primaries or a lost write. A believed leap raises the node's promise, and the candidate still checks its claim with the coordinators before it adopts a log. The added poll admits no node, and requires the same term. Three lesser points remain:

- `Write.requireKeyKeptSinceFirstTry` ignores a settle that finds the batch applied. Against the fake cluster, a hang-up, a remembered 412 and then a settle's 200 gave `RefusedException`. A real cluster would have to lose the refusal in a recovery and apply a late try between those two requests. That was not shown. Unless the refusal is `key_reused`, the client should return that write.
- That method lacks the fallback for 0.3.0, which cannot settle. With a 404 to the settle, the fake cluster's remembered refusal became `OutcomeUnknownException`. That is safe, but it used to be definite, and the fix's cost does not name it.
- After `DurableCounter.writeBack` meets a full disk, the counter has one copy until it rises or the node restarts. Damage to that copy would lose it.

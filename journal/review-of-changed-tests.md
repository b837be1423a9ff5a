# Review of the tests that changed since 0.3.0

A fault test may be replaced only by one as strict, checked by someone who did not write the change. A model that wrote none of these changes read every changed or deleted test,
invariant, checker rule and weakening from `b0245f45` to `1aca79af`, and every script that left `known-issues/`. A verdict comes from reading, unless it names a run.
Nobody else has checked that model's own changes, in the first table.

## Made strict again

| test | how it had been eased | now |
| --- | --- | --- |
| `OneHistory.checkFormat` | It excused every `ANCESTORS` record, since `Founding` refuses old nodes. No test tried that refusal, and its counterpart for plain recoveries had been deleted. | The record is excused only if no running node of its cluster has an earlier release. `LEAD` is no longer excused. A new scenario fails with this invariant under `NEW_CLUSTER_WITH_AN_EARLIER_RELEASE`. |
| `FORCED_WITHOUT_THE_SLOW` | Its symptom took any "given up", which several refusals contain. The run ended in a safe refusal, since `Probation` now sees the better log while it waits out the lease. | It takes out both guards and must lose the write, as before. `FORCED_AHEAD_OF_THE_SLOW` takes out the first alone, and must get that one refusal. |
| `BELIEVE_A_LEAP` | Its symptom took either of the scenario's two assertions. | It must end with the record marked as lost, which is the harm that a believed leap now does. |
| `READS_A_CLOSING_SNAPSHOT` | Nobody had edited it, but its scenario no longer caught it: the one such miss in a run of all weakenings. The scenario looks for a gap in steps of 50 ms, and the gap's length seems to depend on the seed. | A second scenario delays the reader's reports by 120 ms, and catches it. The first stays. Later the second missed it too: leases end on a timer of 250 ms, so a gap of 120 ms can fall between two steps. A third delays the reports by 400 ms. That moved the gap past the last step, so all three now go on to 2,600 ms instead of 1,800. The third then missed it with two seeds of three. A fourth does not search: it holds the reader's log, and reads once the others have reclaimed. |
| `ForcedRecovery` | After a new cluster, the checks of health and of tokens passed over any node with the old id, even a named one that never joined. | Every named node must join. 300 seeds passed, with 21 new clusters. |
| `LeaseIT`, the paused primary | It also took a refusal for want of a member, which says nothing of the accept queue. | The group cannot change, and the refusal must be that the primary has to answer. |
| `LeaseIT`, the clock's step | The script waited 8 s without a coordinator and wrote for 14 s. The port did not wait, and wrote for 3 s. | It has the script's times. |

Each of these was run after its change, and passes.

## Changed with the behaviour, and accepted

| tests | why |
| --- | --- |
| `ForcedRecovery.requireReasonToWait`, `ForcedRecoveryTest`, `RepairTest`, `StrangersTest`, `SalvageTest`, `RecoveryIT` | `recover` needs a member, and `--give-up` for every machine that is off. So any such machine may be called silent, and every such member must be, which is stricter. A cut-off pair writes at 20 s and not at 40 s, since its lease ends. |
| `LostRecordTest`, `UnseenGroupTest`, two cases of `TakeoverTest`, seven weakenings | Plain `recover` is refused after a lost record, which the cases that used it assert. The weakenings' code is gone. |
| `CommittedIsDurable`, `ServesWithinLag`, the checker's `Freshness` | Stricter: they hold under a lost record, or to the lag limit in force. |
| `BackupIT`, `ShelfTest`, `JumpTest` | A restore is a new cluster, and takes no epoch from the clock. A lost seq is still refused, and its token gets `write_lost`. |
| `VersionsTest`, `ExpiringDataTest`, `WaitingForRoomTest`, `DependentWritesTest`, `BulkDraftTest`, `VersionsOnSmallDisksTest` | Only the floor forgets, absent listings have no share of the disk, and `add` takes no version. The last test allows fewer refusals than before. |
| `EvidenceTest`, `RecoveryTest`, `LostLogTest`, both `ConfigTest`s | A damaged log is kept, and a lower lag limit takes a seq. |
| Tests beside nodes of 0.1.0 and 0.2.0 | Such peers are refused, and `UpgradeIT` tests that. `Shop` has lost its excuses. |
| Requests that gained a key or an id | Their assertions are the same. |
| Tests of spelling, highlights and imports | They follow the new rules. `SpellingCataloguesTest` draws other inputs, from more seeds. The checksum of analysis 4 changed before any release had it. |

## Accepted, though they check less

- **`proxy-rewrites-id`.** The script also failed if a bare `GET` of `a/../1` read the listing `1` through an nginx that tidies paths. That still happens, and the port does not assert it.
  A node [cannot tell](bugs/proxy-rewrites-id.md) it from a `GET` of `1`. The manual forbids the form, and it is refused without a proxy.
- **`mixed-releases-differ`.** Its scripts need 0.2.0, which is refused. But 0.3.0 and this release also answer some searches differently during an upgrade. That is [a limit](oldest-supported-release.md), and `CursorsTest` covers their cursors.
- **`ProxiedTest`.** `X-Forwarded-For` alone no longer refuses an export or a chunked batch. The manual names the marks that do.
- **`late-through-haproxy`.** The port settles the key. A client that does not is as exposed as before.
- **The benchmark's check.** It asks the engine under test for matches outside its sample, so it cannot see one that the engine misses both times. A page that is checked in part may count too many.
  `FullCheck` takes 0.3.0's rules from any cluster below analysis 4, whatever its release, and counts those answers apart.

## Where each bug is tested

Each name also has an entry in this journal.

| bugs | tests |
| --- | --- |
| `abandoned-write-undoes-filter-write`, `schema-change-reorders-writes`, `filter-scan-holds-writes` | `WriteOrderIT`. It fails unless two rounds race. It watches a scan for 32 s where the script watched for 60 s, but also requires the scan to end. |
| `many-sockets-outlive-pause`, `write-after-interrupt` | `LateWritesIT`. It has one round of 6,000 sockets where the script had three rounds. `WaitingClientTest` has the case without a race. |
| `rolled-back-record`, `old-node-rewrites-lost-record`, `old-init-begins-empty-history` | `LostRecordIT` |
| `recover-passes-paused-primary`, `cut-off-group-looks-stopped`, `clock-step-stops-cluster` | `LeaseIT` |
| `unnamed-group-is-passed`, `restore-below-forced-epoch` | `NewClusterIT`. The cut that heals is in `NewClusterTest`. |
| `early-patch-dropped`, `full-disk-stops-expiry`, `export-past-held-share` | `VersionFloorIT` |
| `shared-damage-empties-nodes` | `SharedDamageIT`, which tries once where the script tried four times. `RepairTest` has the case without a race. |
| `lowered-lag-limit` | `LagIT` |
| `proxy-repeats-write`, `proxy-rewrites-id` | `ProxyIT` |
| `mixed-releases-differ` | `UpgradeIT`, `RolloutTest` |
| `joined-words-lose-hits`, `synonyms-lose-spellings`, `synonyms-in-unspaced-text` | `NoHitIsLostTest` |
| `cursor-loses-typo-synonym` | `CursorsTest` |
| `raised-marks-hide-words` | `RaisedMarksTest` |
| `marks-out-of-context`, `highlights-time-out` | `RelevanceTest` |
| `reimport-restores-nothing`, `backslash-escapes`, `spreadsheet-codes`, `xml-repeats-dropped`, `options-skip-nested`, `import-guesses-across-columns` | `FaithfulValuesTest` |

The last five rows run in one process, where their scripts started a cluster. None of them needs a fault.

## From `c37f343d` to `52b07bf9`

Another model, which wrote none of them, read these commits and `40bd6228`, but not the renaming. It ran only the scenario below.

**`e5abfdf8` can delete saved writes.** `DamagedStore.holdsNoWrite` counts records only up to the first lost frame. In the simulator, three nodes had a byte of record 2 and the first 16 bytes
from record 3's frame flipped, and the coordinators' record went back. All three gave up their logs, and no copy of an acknowledged write was left. They kept them if the coordinators' record was sound,
or if record 3 was, since its frame is then mended. The commit's test has no log with a write.

| commit | verdict |
| --- | --- |
| `40bd6228` | No fault found. The old test takes a wrong clock for a wrong unit, with the same assertions, and a new one has the unit. The guard cannot tell a counter that reads as a time after 2000. |
| `35480050` | No fault found. The check for being in touch stays, and both new tests require the refusal during the outage. |
| `52b07bf9` | No fault found. Only marks change in the engine, as the manual promises. The oracle rightly no longer takes a word for its own typo. |
| `4394b85c`, `2a638526`, `8eceb298`, `9f166ad3`, `d7611088` | Nothing is eased. |
| `e36b224c` | Accepted. This release is held to its own rules, and the count of cursors is stricter. It checks less in two ways. A node of 0.3.0 may answer by either release's rules, as may the Java client until the last node is upgraded. A cursor with a synonym may be refused across releases for any unfinished query, or one with under 10 exact matches, which is wider than the manual says. |
| `71c24498` | Accepted. The old check refused right answers. A full first page by relevance now fixes only the order of `rank`, and the least total under `most` is lower. Such pages count as checked in part, whose limit is still 1 in 50. New tests plant eight wrong pages. |

## Groups of four and partitions

A model that wrote none of the changes from `1c308203` to `f44cbf37` read those to existing tests, invariants, weakenings, the oracle and the benchmark's checks.
It wrote the replacements in this section, so its word is no review of them.

### Two old standbys lost a saved write

`twoOldStandbysLoseNothing` had been kept at two standbys, and `FaultModel` no longer drew its fault. With three standbys the same script lost the write. Both holders came back with old disks, counted as
evidence for their commit set, and took over while the primary, which had the write, was only off. The manual listed this as a limit, but 0.3.0 survives it.

| two restarted members are evidence | two old standbys | after a power cut of the group |
| --- | --- | --- |
| Always | can lose a write | any one member may stay away |
| **If one is the primary** (chosen) | lose nothing | any one standby may |
| Never | lose nothing | all four must answer |

The second is nowhere worse than a group of three, role for role. An old primary beside an old standby can lose a write, as before, and one more node is now a standby.
Standbys cannot tell that their disks are old, so `afterAPowerCutOneMemberNeedNotReturn` contradicted the older test. It became two: one without a standby, and one in which the standbys wait for the primary
and lose nothing when it is given up. `FaultModel` again allows any standbys' disks beside an intact primary, and 1,000 seeds passed.

### `SlowReplicaTest` was wrong

It failed with a ratio of 1.37 against a limit of 1.25, and the primary's jobs had then been made ten times faster. The first guess, that a slow plain replica now holds merges at the gate, was wrong.

| run, with the old job times | segments, against the six seconds before |
| --- | --- |
| Seed 1, two slow or busy plain replicas | 1.04, 0.99 |
| Seed 1, a slow standby and a leaf. Six of the primary's merge delays drew 567 to 997 ms. | 1.37 |
| Seed 1, **no slow node**, and the long delays of that run replayed | 1.34 |
| Slow nodes and no long merge delays, nine runs on four seeds | 0.94 to 1.02 |

The test has its usual job times again, and leaves out only the primary's long merge delays. Its limit is now 1.1.

### The other verdicts

| change | verdict |
| --- | --- |
| Twelve classes kept at two standbys | Eased: no script of theirs ran at the default. 107 of their 151 cases now run in both groups, and the third standby shares the fate of the first. Of the rest, about half never have four members, and the others script a pair throughout. |
| The wait after a silence, capped at eight times the least round trip | It eased the guard against late requests, and was [taken out](feeds-front-door.md#the-wait-after-a-silence). |
| `SALVAGE_FOR_GOOD` | Nobody had edited it, but its scenario now ended in a safe refusal, since the holder of the piece had left the group. It stays a member there, and the weakening has its old symptom. The old script stays as a second scenario. |
| The merge width for a light stream | Only the default tuning has one, so a scenario with a tuning of its own does not run it. |
| `PinsExpire` | The old one was wrong: only a primary can log a reclaim. The new one also watches builders, and no longer excuses a primary that stands aside. Its two seeds were not run again. |
| `RecordLoss`, `ForcedRecovery` | As strict. They differ only for a sealed group, whose witnesses are the members that the record would have listed. |
| The endings that cut off a commit set | They need five nodes at the default, and their chances were raised. Accepted. |
| One more node, or one more member lost, in scenarios and acceptance tests | As strict: it keeps the situation that the test is about. |
| `CommitTest`, `LagIT` and `FoundBySimulationTest`, whose survivor loses the coordinators too | Changed with the behaviour, which new tests hold. |
| `PinIT`, `ZonesTest`, `MixedCluster`, `RecoveryIT`, `Roles`, `rig.py` | No assertion is weaker. `rig.py` may begin before a third standby is listed. |
| `OneStatePerSeq`, `ServesWithinLag`, `OneFloor`, `LostPieces` | The same with one partition. |
| The edited weakenings | They follow the code, and keep their symptoms. The rule of `REPLACE_BOTH_STANDBYS_AT_ONCE` is gone, and its scenario catches the one in its place. |
| `WordCountsTest`, deleted with its class | `NearMatchesTest` has its bound on reads, and compares the counts with a scan. |
| `FaithfulValuesTest`, the oracle, `Comparison` | Stricter, or following a new rule exactly. The checker is unchanged. |
| `PartialWindow` | **It checks less.** A page may be in either of two orders, even where the watched listings would tell which. The full oracle checks the one order. |
| A benchmark run that goes on from a ledger | It has no `FullCheck`. Other runs keep theirs. |

Another model read this reviewer's own changes: the evidence of two restarted members, `SlowReplicaTest` and `SalvageTest`. It accepted all three.

### The rules of rounds

`RoundRunner`, `RoundLog`, `Ballot`, `PartitionWriter`, their links, the gatherer's choice of seq and the evidence for a seal were read against the rules, and no fault was found. Passes, bulk rounds and joint backups were not read.
A forced recovery is refused with partitions.

Of the 28 weakenings of the rounds' model, 22 had an entry of the same name. `RETRY_AFTER_LOGGING`, with a new scenario, `SKIP_VOTE` and `VOTE_BEFORE_BUILD` were added, and are caught.
`SENDERS_EPOCH` has only its near twin `SEQS_OF_THE_PUBLISHERS_EPOCH`. `UNEQUAL_BUILDERS` and `ROWS_UNTIL_MERGED` weaken redo, which was not built.

### Later changes

Another model read the change that shows the invariants every committed configuration (`f938e59b`), and found it as strict.
It accepted, from their authors' descriptions alone, those to `ServesWithinLag` for a lone builder, `GathererTest` and `PartitionedAnswersIT`.

`RecordLoss` failed on `cluster --seed 8510`. The whole group was killed, and the record lost, 1 ms after a claimant had listed its group. The nodes then know only of a claim, and wait for an operator, as the manual says.
The check expected them to write the record again. It now expects that only if a member has heard of the listed group. **So it checks less:** it would excuse nodes that forgot a roster. 
A second model found the case real and the excuse too wide. It now holds only for a roster that changed less than 500 ms before the loss.

The same model reviewed two more. `PartialWindow` accepted the order of scores even where a *known* hit was a guess, which must put the exact matches first. A test showed that, and it is mended. Where only an unknown match could be the guess, both orders remain possible.
`1c308203` only adds conditions for giving a log up, and each doubt, such as an unreadable header or a missing file, keeps the log. It needed no change.

## From `a0bc4e29` to `0c9693df`

A model that wrote none of them read every change to an existing test, checker, oracle, fault model, weakening and known-issue case. Nobody else has checked its own four changes.

| test | how it checked less | now |
| --- | --- | --- |
| `GatheredExportTest` | A refusal used to strike both partitions, and then struck only the one with listings. So no reply with listings was ever kept while another ask was repeated. | It runs once for each. |
| `stopped_partition.py lost-record` | Its replacement is a simulation, so no test recovered a partition with real processes. | `StoppedPartitionIT` does, in two rows. |
| `partition-loss-needs-backup` | It asked only for `new_cluster`, which partitions always refuse. It would have gone on failing after a fix. | It tries a plain recovery first. |
| `OneOrderOfRounds.seqJumps` | The checker excused whatever gap in seq the recovered primary had chosen. | Only a jump to a thousand times the epoch. |

| change | verdict |
| --- | --- |
| `fresh_with_lone_primary.py`, now in `LonePrimaryTest` | **It checks less:** the coordinators are simulated. Its limit is tighter, and a real one needs a quiet machine. Accepted. |
| `dashboard.py`, now in `DashboardIT` | **It checks less:** the six pins are made up. The fault was in drawing them. Accepted. The other six faults each have an assertion. |
| `GroupRecovery`'s 15 minutes of trouble | They excuse only renewals of pins, and the clients stop at the blackout. Accepted. |
| `gathered_overload.py`, `mistyped_floor.py`, `stopped_partition.py unnamed` | Each is now an acceptance test that is as strict. |
| `restart_before_quota_takeover.py` | It repeats only its set-up. The fault and the verdict are the same. |
| `RecordLoss`, `PassedPrimaryIsIdle`, `OneHistory`, `NearMatchesTest`, `PinsTest` | Stricter. |
| `GroupsTest`, `VectorProbeTest`, `PackedTokensTest`, `ConnectionTest`, `MainTest`, the oracle | They follow a changed behaviour exactly. |
| The three edited weakenings | They keep their symptoms. |

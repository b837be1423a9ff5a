# A second checker

The simulator and the fault runs share one oracle, written by those who wrote the product. A misreading that both have cannot show there.
So a model that had not read the code wrote another from the documents. [The results](runs/independent-check.md) are in the manual.

## Design

- **The recorder judges nothing.** It keeps raw requests and answers, so a record can be checked again after the checker is corrected, and
  doctored to test the checker.
- **Batches without a key** are the only way to see a forwarded write applied twice, but an unanswered one has no known seq. Each puts one
  listing that only the last exports read. Their number there must equal the number of seqs that no answer named.
- **Ballast.** Python cannot replay 216M updates in minutes. The hour's load is batches whose seqs are checked and whose listings no query finds.
  Its first words were like `zy123`, and the rate stayed near 30,000 a second. With words of letters only, no field being added and one more
  processor for each JVM, it held 60,000. The three were changed together.

## Where the first model disagreed

The first 45 s record had 33 disagreements, of two kinds. Both were silences in the manual, which now says what the product does.

- A versioned patch of a deleted listing is also `stale` if it is newer than the delete but no newer than an earlier patch of its fields.
- In ranking near matches, a word counts as in the headline if it is there with a typo, even when it is exact in the description.

One was the checker's own: it skipped an export's last cursor when unanswered batches made the export longer than the model's, and reported
five last exports on separate machines. That record was not checked again; their listings were right.

## The age limit

The check first allowed 60 s past `--max-pin-age`, and failed at 83 s with a limit of 20 s, after nine takeovers in 70 s. Once pins were aged
by the log's time, it was tightened to twice `--max-lag`, counting only time in which writes were acknowledged. That found the second case: a
primary with a fresh copy has no state older than the copy, so it chooses no reclaim point until that one is due. The check still fails on it.

## Memory that grew without a leak

In the hour, the node that was never restarted passed 5 GiB of anonymous memory in 13 minutes, with 0.7 GiB of heap, 0.7 GiB of loaded index
and 50 MB of live objects. `jcmd VM.info` showed 0.5 GiB of malloc outstanding and 3.8 GiB retained, in 252 arenas.

The first guess at a remedy was `-XX:TrimNativeHeapInterval`. A trim by `jcmd` gave back only 1.3 GiB, and two more 0.5 GiB each that had come back
meanwhile. Then three nodes of one cluster took turns as primary, 36 handovers in 3 minutes at 40,000 updates a second, on `7374211`:

| `MALLOC_ARENA_MAX` | anonymous MiB | retained by malloc, MiB | CPU seconds |
| --- | --- | --- | --- |
| unset (256 here) | 2,146, and rising | 1,167 | 162 |
| 4 | 1,493 | 393 | 173 |
| 8 | 1,561 | 520 | 175 |

That is one run on shared cores, so a cost of 7% in CPU is neither shown nor ruled out. `bin/tessera` sets 8.

## Fault tests that had been replaced

| test | as strict as before? |
| --- | --- |
| `LateDamageTest`, for `ExportDamageTest` | Stricter in the index, but it calls `confirm()` itself. With both calls deleted from `ExportLines`, `ExportTest` and `ReadsTest` still passed. `ExportTest` now has a case that fails. |
| `OverloadTest` | No: the crippled link had gone from 20% to 14%, and the half link had lost its bound on shed writes. The product passes both, and both are back. |
| `DiskFaults` | Yes. Only the log lines that prove that the fault bit changed. |
| `EvidenceTest`, `RecoveryTest`, `FaultModel`, `ClusterSimulation` | Yes, by reading. They follow the change from giving up a damaged log to mending it. |
| `Handles`, on `fresh` beside a cursor | Yes. The cursor's snapshot is still demanded exactly. |
| The long pause, judged by disk less live segments | Tighter on pins, but blind to dead listings that pile up inside live segments, until `e2ff2f2` bounded live bytes per listing too. |

## A spared node's memory, disk and handles

`--spare` names a node that is paused, damaged and made primary, but never restarted. These are its peaks, from samples every 10 s.

| run | minutes | anonymous memory, MiB | threads | open files | mappings | disk, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `0a43afb`, default arenas | 0 to 15 | 5,663 | 155 | 303 | 1,413 | 1,849 |
|  | 15 to 30 | 6,982 | 121 | 317 | 1,342 | 1,784 |
|  | 30 to 45 | 8,240 | 186 | 355 | 1,502 | 1,917 |
|  | 45 to 62 | 10,164 | 158 | 377 | 1,531 | 1,981 |
| `afc37ad`, 8 arenas | 0 to 6 | 2,760 | 106 | 326 | 891 | 1,820 |
|  | 6 to 12 | 2,959 | 112 | 301 | 907 | 1,960 |
|  | 12 to 18 | 2,943 | 184 | 310 | 976 | 1,917 |
|  | 18 to 23 | 3,009 | 204 | 416 | 982 | 1,807 |

The first node's free memory was trimmed three times in its 16th minute, as a diagnosis. The hour was not repeated in full with the fix.

## The second release: upgrading from the first

The simulator's "old" node runs today's code and only claims to read less, so it cannot show that the first release reads what this one
writes. Three checks cover each other:

| check | what it sees | what it cannot |
| --- | --- | --- |
| `UpgradeIT`, with the real old build | Every order of old and new, the old data and backups, the refusal afterwards | Faults |
| `faults.py --previous` | Kills, cuts and damage while both real builds run | It is too slow for CI |
| One seed in ten of the simulator | A storm at the moment that the formats rise | The old decoder |

Since a simulated old node would read a too-new record without complaint, two invariants stand in for it. With overlays forced on, 3 of 40 seeds
failed; with merges forced to write segment format 5, 3 of 40.

No upgrade failed. The test found two other faults. Every restore had stopped working, because the deletes had begun to use the vector module,
which the launcher gave only to nodes. And `status` said "0 B free" of an old node.

A put that changes nothing became free, so each workload was looked at again. Per seed, the cluster simulation went from 134 merges replayed to
189, and from 6 commits with patches to 18 (300 old seeds, 600 new, a tenth of them longer). The store simulation fell from 5.7 merges to 3.5, with the same share of
runs that have any. Neither ever sent a listing again, so both now do. The overload flood cycled through 500 batches, whose puts now vary their titles.

| changed test | as strict as before? |
| --- | --- |
| `OverloadTest` | Its flood, yes. The crippled link went from 20% to 10% twice. At 20% the standby was kept for about 15 s while half the writes were shed, so `Stragglers` was fixed and 20% is back. |
| `PatchesTest` | No: the index of patches and a set of 70,000 had lost their tests. Both are back. |
| `LargeCataloguesTest` | No: it no longer showed that its patches were in place. It does again. |
| `InPlaceTest` | No: it looked at one listing of 400, and allowed twice the journal that the code keeps. Both are tightened. A change of stock does take 11 bytes of log now, not 4. |
| `ImporterTest` | Yes, but the refusal that replaced one default had no case. It has one. |
| `MergePolicyTest`, `RoomTest` | They follow a new rule: a lone segment may be rewritten whatever it retires. Their bounds are as tight. |
| `RolloutTest`, `Rig`, `OneHistory`, `ExportIT`, `SmallDiskTest`, the weakenings | Yes, by reading. |

### Its fault runs, before the features below

| commit | seconds | faults | requests | violations |
| --- | --- | --- | --- | --- |
| `aa4ada8`, `7c4951d`, `45b072b`, `1581e11`, `b258090` | 1,415 | 144 | 674,431 | none |
| `8131fb5` mixed with `3657139` | 660 | 37 | 266,537 | none |

In the mixed run the checker first flagged 29 facet totals. Its model had left out the batches that were applied without an answer, and with those
counted the same record passes.

## Results pages, conditional writes and re-indexing

The model was extended from the manual alone, and its first record of 3,366 searches agreed with the product, relevance scores included.

- **A 412 after an unanswered try** does not prove that the try never commits, which would leave a seq that no answer names. So each
  client's precondition either can never hold again (a price that only rises, a claim that nobody deletes) or is repeated until it commits.
- **A 412 must have a cause.** It is put to the model after each seq that can have been the last while the request was in flight.
- **A re-index must show in answers.** `weight` goes between decimal and integer, and only listings from the first load have fractions, so no
  write is refused for its type. The analysis goes between 1 and 2, which differ in typos and in the order of completions.
- **Little memory needs ballast.** Segments under 16 MiB count as in memory, and the 30,000 checked listings make none so large.

The only flags were two refusals, "changing a field needs analysis 2", a rule that the manual lacked. It has it now, and the client follows it.

### Tests that had changed

| changed test | as strict as before? |
| --- | --- |
| `AnalysisTest`, `AnalysisPropertiesTest` | No: they had stayed with analysis 1, and so no longer covered the default. They now run under both, with two exceptions. Under analysis 2 a query is not the sum of its parts, and the short cut gives a subset of the rules' words: it does not join "H& M". |
| `LenientSearchTest` | Four cases took the answers of analysis 2, and nothing kept those of analysis 1. They are back for it. |
| `PatchedRangeTest` | No: the case that a list is scanned only twice had been dropped. It is back, and passes. |
| `JumpTest` | Yes. The jump behind a known epoch is half as long again and still exact, and a new case shows why: at 10^13 it shared its seqs with a forced recovery. |
| `MarketTest`, the benchmark's `Sample`, `RaceTest` | No, of need. Guesses and typos depend on the whole catalogue, which a sample cannot know. Analysis 1 is held to the exact rule, the exceptions are bounded in the test, and the race runs under analysis 1. |
| `Forms`, `Refusals` | A dependent batch may get `invalid_request`, but only with a cause in some state. A value that any of the run's schemas refuses may be refused at any time, which since re-indexing includes earlier ones. |
| `contract.ts` | A filter holds itself, so it is checked three levels deep. Other schemas are checked whole. |
| `AnalysisVersionTest` | The checksum of analysis 1 is unchanged. That of 2 moved once, before any release had it. |
| `WarmingTest`, `RoomTest`, `FilterRefusalsTest`, `RolloutTest`, `Catalogue`, the oracle, the weakenings | Yes, by reading. |

### What the restored tests found

Under analysis 2, the old case of a megabyte of `1 x ` took 374 s for 60 allowed, on a loaded machine: each respelt number of a query walked the pieces from the start. It now
takes 2.5 s. That led to trying other repeated fragments. Half a megabyte of `<?</a` took 88 s of CPU to index, since Lucene's HTML filter reads to the end of the text at a
tag that never closes.

| remedy | result |
| --- | --- |
| Escape each unclosed `<?` | Random repeated fragments then found `<!--#` inside an unclosed tag. |
| Also make those plain comments | Two more of 172,000 fragments were slow, such as a chain of quoted attributes. |
| Give the filter 1,000 tags at a time | A megabyte of each kind takes under 3 s. A comment or script that spans a cut shows its end as text. Chosen, since it needs no list of the filter's rules. |

## The runs before 0.1.0

These runs were made on the way to 0.1.0, with a workload that lacked the market's traits. They have not been repeated.

| commit | where | minutes | updates a second | faults | requests | violations |
| --- | --- | --- | --- | --- | --- | --- |
| `7374211`, `afc37ad` | six 2-core virtual machines in three zones | 20 and 8 | 3,100 | power cuts of a zone and of everything, partitions, pauses, empty and old disks, rolling restarts | 1,233,650 | 10 late reclaims, [since fixed](manual-0.5.0/replication.md#old-snapshots-and-disk) |
| `0a43afb` | one machine, 4 nodes | 61 | 61,300 | 303 | 2,209,532 | none |
| `afc37ad` | one machine, 4 nodes | 22 | 61,400 | 103 | 769,128 | none |

The last two had `--ballast-listings 1000000`.

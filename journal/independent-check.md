# A second checker

The simulator and the fault runs share one oracle, written by those who wrote the product. A misreading that both have cannot show there.
So a model that had not read the code wrote another from the documents. [The results](../docs/independent-check.md) are in the manual.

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

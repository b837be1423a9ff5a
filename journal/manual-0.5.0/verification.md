# Verification

Tessera is checked from outside. A driver records what clients asked and were told, and a checker
holds that history against the contract and against an oracle: a naive index in memory that keeps
every version of every listing. The same checker judges simulated and real clusters.

    bin/tessera-bench soak --dir /tmp/soak --restart      # load, traffic, down and up, check
    bin/tessera-bench text --dir /tmp/text LISTINGS.ndjson QUERIES.txt
    bin/tessera-bench workload writes --count 5

`soak` and `text` exit non-zero on any violation. They start a cluster in `--dir` and leave its data
and logs there. With `--to HOST:PORT,...` they drive a running cluster instead. It must have the
default schema, never have been written to, and have the limits given in the flags.

## What is checked

Each request has a send time and a receive time on the driver's one clock. Every rule takes the end
of that interval that favours the cluster, so a violation is proof. `CheckerTest` plants each kind.

| name | promise | how it is checked |
| --- | --- | --- |
| `ONE_ORDER` | Seqs run 1, 2, 3, ... and none is reused. | Every seq up to the greatest that any answer names belongs to exactly one committed batch, or change of the schema or the synonyms. A refused batch that took a seq shows as a gap. |
| `REAL_TIME` | The commit order follows real time, and a refused try is not applied. | No answer names seq n or later before the first unrefused try of batch n was sent. |
| `IDEMPOTENCY` | A repeat applies nothing and gets the first answer. | All acknowledgements of a batch are equal, and no key commits two bodies. |
| `MISSING` | `missing` names the absent listings in line order. | Compared with the oracle, for every batch. |
| `STALE` | `stale` names the operations that were newer in no field, and is there only if one had a version. | The same. A `History.FloorChange` tells the oracle of each rise of the version floor. |
| `MATCHED` | `matched` counts the listings that each filter selected. | The same. |
| `PRECONDITION` | A saved batch passes its preconditions at its seq. A refused one fails in some state between its sending and its answer. | The oracle tries it in each such state, and undoes it. |
| `ONE_PREFIX` | A read reflects exactly one committed prefix. | A get, or a search's hits, order, total, facets and presence of `next`, equal the oracle's at the snapshot that it names. A later page is the oracle's page after its own last hit. |
| `EXACT_EXPORT` | An export is exact, or fails explicitly. | Its listings are the oracle's, in order, from its cursor on. `done` comes only after the last and has the right count. Any other ending is a cut, with or without an error line. Cursors come every 1,000 listings. |
| `TOKEN` | A token's write is seen, or the read is refused. | The snapshot is at least the seq of the answer that gave the token. |
| `AT` | `at` and cursors hold their snapshot. | The snapshot is the one asked for, or the one that gave the cursor. |
| `FRESH` | A fresh read sees every acknowledged write. | The snapshot is at least every seq acknowledged before the read was sent. |
| `BOUNDED_LAG` | A node beyond the lag limit serves nothing. | The same, for seqs acknowledged more than `--max-lag` before. It binds the primary too. |
| `MONOTONIC` | A running node's snapshots never go back. | A read of the newest sees at least what any read of that process had returned before it was sent. |
| `PIN` | A snapshot expires only by lease, age or disk limit. | `snapshot_expired` comes no sooner than the age limit after the next batch was sent, or one lease after that and after each recorded use. The newest never expires. |
| `WELL_FORMED` | Errors are the documented ones. | Status, code and `retryable` agree, and the code fits the request: no `invalid_request` for a valid one, no `too_stale` for one that waits for nothing, no 500. |
| `RESOLVED` | The driver learns every outcome. | A batch that got `outcome_unknown` or no answer is repeated with its key until acknowledged. A history that lacks this cannot be judged, and fails. |

**No acknowledged write is lost:** a run ends with a fresh count on every node and a fresh export of
everything, and passes only if that export was compared at the last seq.

Refusing everything would keep every promise, so the verdict also gives the longest **write gap** and
**read gap**: the longest time from any request until the next success anywhere in the cluster.

### Sampled, excused or not checked

- Every rule above covers every request, with one exception: a soak keeps the hits of a random sample
  of its searches (`--sample`, about 50,000). The others are checked for their snapshot alone.
- An exported listing is compared by a 64-bit hash of its values.
- While a recorded fault lasts, use does not count as renewing a lease, since the report may be lost.
  If sampled pinned bytes pass half their limit, `PIN` holds only for the newest snapshot, and the
  soak says so.
- The oracle shares the product's splitting of text into words, its tables of plurals and alphabets, and its list of schema fields.
- That a write is on two disks when acknowledged is invisible to a client. It shows only as a loss,
  after a fault.
- A history with a forced recovery cannot be checked, nor can an export with `part`. `ExportIT`
  compares the union of the slices with the whole.

## The soak

All traffic is open loop and timed from its due time. Writes go to any node and reads to the replicas.

| traffic | flags | what is sent |
| --- | --- | --- |
| load | `--listings` | the catalogue, 1,000 listings a batch |
| writes | `--updates`, `--batch` | 70% price or stock patches, 20% edits, 5% new listings, 5% deletes; half go to hot listings. Each batch has a key, and one in 50 is repeated after its acknowledgement. |
| reads | `--reads` | 90% searches, 10% gets. One in 20 each: with a token, fresh, `at` a recent snapshot, followed by its next page on any replica, sent to any node. |
| exports | `--exports`, `--export-time` | the whole catalogue, or above 600,000 listings the used ones, read evenly. Every second one is abandoned halfway. Any that is cut goes on at another replica. |
| probes | `--probes` | a listing with a word of its own, searched for with its token on every replica. The searches start at the acknowledgement, so "searchable" is an upper bound. |

Read latencies cover served reads; refusals are counted beside them by code. The driver uses the
JDK's HTTP client and shares the machine, so its figures show that a cluster keeps up, not its peak.
No warm-up is left out, so a short run's tail is mostly cold code.

The check runs after the cluster is down. For 2M listings and 12M updates it holds about 13 GiB and
replays the writes in about 100 s; each sampled search then costs about 35 ms of one core (measured
on a generated history, with 16 threads of a busy 32-core machine). The script allows the heap a
quarter of memory.

## Real text

`text` loads a file of listings, searches for each by its own title, runs a file of queries, and
compares the answers with the oracle's. With 888 products from Amazon's ePQA and 5,000 shoppers'
queries from its ESCI set, neither of which is in this repository, every product is found, every
query is answered, and no answer differs.

## The index against the oracle

The tests in `verify/src/test/java/tessera/verify/search` write JSON to a real store and read JSON from its snapshots. They use nothing
else of the index, so they hold for any way of storing and searching.

    mvn -pl verify -am test                                      # then those tagged "vectors" again, with 256 and 128 bits
    mvn -pl verify -am test -Dtest='Changing*' -Dseed=7 -Drounds=200 -Dlistings=500000

| test | what it puts to the index | properties |
| --- | --- | --- |
| `ChangingCataloguesTest` | Changes of every kind, merges, a restart and added fields, while four threads repeat searches in old and new snapshots. One catalogue has a segment of 110,000 listings, 12 ranks and ids with a long common start. Others have too little memory, or other schemas. | `seed`, `rounds`, `listings` |
| `LargeCataloguesTest` | Odd values and requests among 70,000 listings, before and after a merge. | `seed`, `requests` |
| `SideStructuresTest` | Narrow ranges, sorts from mid-range, deep pages, and many keyword values. | `seed`, `requests` |
| `LargeVocabularyTest` | Prefixes with thousands of completions, and typos with dozens of neighbours. | `seed`, `requests` |
| `FilterKindsTest` | Nested filters, booleans and attributes, in large segments and small. | `seed` |
| `DependentLinesTest` | Writes by filter, sums and preconditions, after every batch. | `seeds` |
| `VersionFloorCataloguesTest` | Late versions and restores under a rising floor. | `seeds` |
| `SmallCataloguesTest` | Every snapshot of short histories, with versions. | `seeds` |
| `NarrowingTest` | No oracle: a filter only takes matches away, and an exact count is the total after ticking it. | `seeds` |

A seed gives the same writes and searches on every run, and on one machine the same segments. Only the readers' timing varies.

## Tests on real processes

`bin/test` runs these from `acceptance/`, one cluster for every six cores. Run as root, it gives each test JVM a network namespace of its own,
so that no other program can reach a test's cluster. Those down to `FaultsIT` end by checking their whole
history, and a failed one keeps its cluster's directory. The rest have their expected answers written out.

| test | shows |
| --- | --- |
| `SoakIT` | a short soak, then `cluster down` and `cluster up` |
| `RandomRequestsIT` | random batches and requests with every feature, invalid batches and reused keys, on any node |
| `ExportIT` | a slow export is exact while its segments are merged away, and they are then deleted and unmapped; an export goes on elsewhere when its replica is killed; slices make the whole |
| `PinIT` | expiry by lease, age and disk limit; a paused replica loses its pin, the primary's disk levels off, and the replica serves again |
| `LagIT` | a replica or primary that wakes never shows a listing deleted while it was paused; a replica that hears nothing stops serving |
| `FaultsIT` | a short set of the [fault runs](../runs/fault-runs.md) |
| `RecoveryIT` | the cluster waits for lost nodes until it is forced, and then reports what was lost |
| `ApiContractIT` | each part of the [HTTP API](api.md) |
| `CommandLineIT` | the [commands](commands.md) as used from a shell, the demo's `curl` lines included |
| `VersionFloorIT` | the version floor on full disks, and through an export. It needs `unshare -rm`. |
| `VersionsIT`, `ReconfigureIT` | versions through a takeover; `set` and `schema add` under load |
| `ClientIT`, `RollingRestartIT` | the [Java client](client.md) hides killed, paused and restarted nodes |
| `EarlierReleasesIT` | each earlier release's directories and backups open whole; a re-index gives a cluster of 0.1.0 the newest analysis; nodes older than 0.4.0 are refused |
| `RollingUpgradeIT` | a cluster of 0.4.0 [takes this one](replication.md#rolling-out-a-release) in any order under load, and it then refuses the new data |
| `FilesIT`, `BackupIT` | [import and export](files.md); [backups](backup.md) under load, interrupted, restored and cloned |
| `SecurityIT`, `SmallHeapIT` | who a cluster with [secrets](security.md) lets in; costly batches on a small heap |
| `OpenApiIT`, `DashboardIT` | a generated TypeScript client; the dashboard in Chromium |
| `NewClusterIT` | a new cluster beside a group that no log names; restores and a forced recovery under wrong clocks |
| `ReleaseIT` | the demo from the archive and from a fresh clone; a takeover on Debian's ZooKeeper, and on 3.5 |
| `HostNamesIT`, `FailedLookupsIT` | hosts that move; names with an underscore; failing lookups |
| `BenchmarkIT`, `GrowthIT` | the benchmark commands, at a small size |

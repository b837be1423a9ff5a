# Trying to break the testers' own fixes

The testers of [the cluster](testing-the-cluster-fixes.md) and of [writes](testing-the-write-fixes.md) mended what they found. A model that wrote none of that then tried those mends,
the choice of standbys by zone, the search for missing nodes, and some of what they had left untried.

The unpacked release ran as clusters of three to nine nodes and one coordinator, each in its own network namespace, up to five at a time on four cores. Each case ran once, and the times are rough.

## What held

| trial | what was seen |
| --- | --- |
| Four clients wrote and paged. A replica was cut off, the other disks were erased, and `recover --new-cluster` inherited seq 104. Under load, 141 old pages were asked for again by `at`, cursor, `newest` and `token`. | The 105 up to that seq worked, and `at` and cursors gave the same hits. The other 36 got `write_lost`, also at seq 453. Every bare number was refused. |
| The same across a `restore` of seq 81, with 144 pages. | 63 later ones got `write_lost`, and that of seq 81 gave the same hits. For the 80 earlier ones, tokens and `newest` worked, and `at` and cursors got `too_stale`. |
| Other synonyms were set at seq 5 before and after a restore. | `if_since` got `write_lost` with the lost token, and was refused with an older, a malformed or no token. Inherited and own ones worked. |
| `identity` was removed on every node, alone or with the checkpoint, or swapped between nodes. Then all was put back. | Each cluster waited, and resumed with all 250 listings. |
| A middle log file was removed on every node, and put back. | All 3,750 listings. |
| Only the primary lost `identity`. | It copied the others by itself. |
| Two nodes lost `identity`, and the third lacked the last write. | Plain `recover` was refused. `--new-cluster` asked for `--give-up identity`, and kept that write. |
| Every node lost `identity` and a middle log file. | Giving up `identity` did not pass the hole. With `log` too, 1,700 of 3,750 listings were left. |
| `backup take --keep 1` after each of the three foundings. | The earlier backup with writes that were given up or not inherited stayed. |
| Five nodes in zones a, a, a, b, b. The primary's zone was killed, three times over. | Both standbys were always in the other zone. Writes resumed within 1 s, and none was lost. |
| Of nine nodes, a leaf of the relay tree lost the coordinator. Its parent was then paused, and the leaf killed. | Every node named just the paused and the dead as not serving, in under 0.5 s, or 1 s on the leaf. |
| Five clients sent 1,864 batches with 748 filters over 12,000 listings, 300 of them hot. Batches with filters also named up to 900 listings. | Every `matched`, and each node's export, agreed with a replay in seq order. |
| The Java client got 203 odd ids through an nginx that decodes paths. | All were right. |
| It settled unused keys that bore ages of 0, 300 and 905 s. | The last threw `OutcomeUnknownException`, and the others were unapplied. |
| 0.3.0 exported 396 listings and 192 remembered deletes as NDJSON, CSV, TSV and gzipped JSON, and this release imported each. | Listings and versions were the same, also after both clusters took the same 1,000 further operations with random versions. |
| The scripts for `standby-shares-primarys-zone`, `dead-forwarder-sheds-writes`, `cut-node-swallows-writes` and `loss-after-handover-is-slow`. | All four held. |

## What broke

Nobody independent has tried the three mends below. Each has a test that failed first.

**A wrong unit forgot every delete at once.** Versions were seconds, and `--version-unit ms` read them as January 1970. Within seconds the floor stood above a delete that had just been made,
despite `--keep-deletes 24h`, and a new listing of that second got 412. A counter for each listing would have kept new listings out for good.
A version that reads as a time before 2000 now raises nothing. On real processes the floor then stayed, and the late put was stale. The cost is that such deletes go only once a later one is due.

**One digit too many in `--version-floor` refused every new listing,** although the unit said that it lay five centuries ahead.

| option | verdict |
| --- | --- |
| With a unit, refuse a rise past the primary's clock | Chosen. No feed has delivered the future. |
| Refuse a floor above every version that the cluster has seen | Not built. It would cover counters, but needs that number kept, and an import sets a floor above all that it brings. |
| Let the floor fall | No. What it has forgotten could come back. |

So a cluster with no unit still takes any number. That is the known issue `mistyped-floor-stays`.

**`recover` sent the operator to a backup for `identity` and `log`,** which no backup has. By the code, it also said that a checkpoint costs only later writes. It now asks for the node's own file, and says that a checkpoint costs the whole log.

## Tests that changed

The changes to existing tests from `c13ba69a` to `c37f343d` were read, not run.

- `ExportEndingsTest` gives its slow request `typos`. Its assertions and limits are the same, and it still waits for 20 checks made during planning. It is as strict.
- `SpellingCataloguesTest` gives a sixth of its searches the preset, with the same random draws and checks.
- `ClientIT`, `FilesIT`, `ResultsPageTest`, `NoHitIsLostTest` and `CursorsTest` only gained assertions or cases.
- This tester changed one itself, so that is unchecked: the store's test of a delete "for all time" now raises the floor by a wrong clock and not a wrong unit, with the same assertions.

## What is left

- After a restore, a cursor from before the backup's snapshot gets `too_stale`, "another may", though no node has it. With the default lease that became `snapshot_expired` within 24 s.
- A node that cannot reach the coordinators says `can_fail_over: false`, while the others say true.
- Not tried: deletes beside settled keys on a short disk, a second lost record, a rolled-back record beside damage, how long filters hold other writes, and TLS.

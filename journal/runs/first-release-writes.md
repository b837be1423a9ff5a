# The writes of 0.1.0, beside OpenSearch and Lucene

These figures are of release 0.1.0 on the `reference` workload. [Performance](performance-0.2.0.md) has the current ones, on harder traffic.

Commit `c2455d2`, on a virtual machine with 32 AMD EPYC cores and 125 GiB, on a host with other tenants. The primary has 6 cores and
starts from 4M listings. **Three clusters ran at once**, on separate cores, with 2 or 3 cores for a replica or a pair and 2 to 4 for a
driver. At most one used the ext4 disk at a time, and the others' files were in memory. Each run had 1,000 answers checked, and none was wrong.
[Scale](first-release-scale.md#writes-with-twelve-replicas) has twelve replicas on separate machines.

| | target | measured | |
| --- | --- | --- | --- |
| Updates a second | 10 times OpenSearch's | 197,000: 10.0 times. The rounds gave 11.6, 10.4 and 9.7. | met, with no margin |
| Updates per CPU-second | twice Lucene's | 38,900: 6.3 times | met |
| Acknowledgement at 60,000/s | p99 50 ms | 41 ms over ten minutes in memory, and 47 ms over 40 s on disk | met |
| Send to searchable at 60,000/s | p99 100 ms, never 1 s | 44 ms, and 112 ms at worst, on two replicas | met |
| A replica's replay at 60,000/s | under half a core | 0.34 | met |
| Bytes shipped per update | 1,000 or fewer | 1,080 at 60,000/s, and 758 flat out | **missed** by 8% at 60,000/s |
| First load | 5 times OpenSearch's | 103,000/s: 2.6 times | **missed** |
| Index size | below OpenSearch's | 533 bytes a listing against 526, and 729 against 652 flat out | **missed** by 1%, and by 12% |
| 60,000/s on other traffic, two replicas | held | Held for 20 to 40 s. Single-listing requests have little to spare. | met |
| Twice the top rate offered | quick refusals, fresh writes | Refused in 28 ms, and searchable on both standbys in 345 ms (p99) | met |
| | flat memory | 1.7 GiB more in 40 s | not shown |

A first load is [bound by the processor](../write-path.md#the-first-load-again): parsing, building segments and merging each take about a quarter of it.
A node's memory is a heap of up to 4 GiB and its copy of the index. Both were still growing in the overload run, which does not tell them from a queue.

## Flat out, beside OpenSearch

One replica, on disk. A cell gives the median, then each run.

    bin/tessera-bench compare --workload reference --against opensearch --warm-up 30s --duration 60s --replica-cores 3 --driver-cores 3

| | Tessera | OpenSearch |
| --- | --- | --- |
| updates/s | 197k (228k 197k 194k) | 19.7k (19.7k 18.9k 20.1k) |
| updates/CPU-s | 39.1k (44.5k 39.1k 37.1k) | 3.33k (3.33k 3.18k 3.40k) |
| ack p99 ms | 233 (221 240 233) | 1110 (1220 1110 1080) |
| searchable p99 ms | 265 (251 275 265) | 4520 (4520 4440 5610) |
| primary cores | 5.13 (5.13 5.04 5.22) | 5.91 (5.91 5.94 5.91) |
| replica cores | 0.74 (0.79 0.74 0.73) | 0.84 (0.81 0.95 0.84) |
| primary MiB | 6720 (7240 6720 6490) | 8750 (8760 8750 8740) |
| written B/update | 788 (774 788 807) | 5110 (5110 5060 5260) |
| shipped B/update | 801 (866 801 795) | 3170 (3140 3170 3380) |
| first load/s | 103k (103k 105k 94.3k) | 39.2k (39.2k 31.4k 41.2k) |
| loaded B/listing | 533 (534 532 533) | 526 (526 526 527) |
| loaded B/listing, all files | 842 (842 976 835) | 546 (547 543 546) |
| loaded segments | 99 (127 93 99) | 17 (17 17 17) |
| late B/listing | 729 (711 804 729) | 652 (655 649 652) |

Tessera refused 0.05% of the batches in its second run. OpenSearch was still speeding up in two runs: its last 20 s gave 19.0k, 20.1k and 21.8k.

## Flat out, beside Lucene and the baseline

In memory. The baseline is commit `ab556f1`, from before the write path was tuned.

    bin/tessera-bench compare --workload reference --against lucene --against-checkout BASELINE --warm-up 15s --duration 30s --replica-cores 2 --driver-cores 2

| | Tessera | Lucene | baseline |
| --- | --- | --- | --- |
| updates/s | 199k (219k 199k 190k) | 35.0k (35.0k 34.6k 39.9k) | 90.7k (93.9k 76.2k 90.7k) |
| updates/CPU-s | 38.9k (43.4k 38.9k 37.2k) | 6.13k (6.13k 6.06k 6.90k) | 19.7k (20.0k 16.9k 19.7k) |
| ack p99 ms | 222 (201 222 223) | 1170 (1170 1340 969) | 451 (429 514 451) |
| primary MiB | 6100 (6260 6100 6020) | 8450 (8450 8410 8450) | 2460 (2480 1870 2460) |
| shipped B/update | 657 (772 646 657) | none | 1900 (2030 1810 1900) |
| first load/s | 108k (108k 114k 94.7k) | 48.2k (51.3k 48.2k 45.5k) | 85.6k (89.5k 62.0k 85.6k) |
| loaded B/listing | 533 (533 533 533) | 632 (634 632 627) | not reported |
| loaded B/listing, all files | 899 (892 911 899) | not reported | 1320 (1380 1090 1320) |

## Ten minutes

One run each, in memory. Merge debt stayed flat.

    bin/tessera-bench run --workload reference --updates 60000 --replicas 2 --warm-up 30s --duration 10m
    bin/tessera-bench run --workload reference --warm-up 20s --duration 10m

| updates/s | ack p99 ms | searchable p99 / max ms | primary, replica cores | shipped B/update | segments early, late | index MiB at end | late B/listing |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 41 | 44 / 112 | 2.0, 0.34 | 1,080 | 31, 32 | 3,060 | 609 |
| 220,000, flat out | 213 | 242 / 376 | 5.1, 0.77 | 758 | 44, 46 | 5,930 | 636 |

## Other traffic

One run each. They start while the first load's segments are still being merged, which adds to their times and bytes.

    bin/tessera-bench run --replicas 2 --updates 60000 --warm-up 20s --duration 40s --workload W

| | updates/s | ack p99 ms | searchable p99 / max ms | primary, replica cores | written B/update |
| --- | --- | --- | --- | --- | --- |
| `reference`, on disk | 60,000 | 47 | 53 / 87 | 2.2, 0.41 | 836 |
| `versioned`, on disk | 60,000 | 124 | 133 / 247 | 3.0, 0.58 | 1,040 |
| `churn`, on disk | 60,000 | 52 | 54 / 108 | 3.1, 0.45 | 1,760 |
| `flash`, 10 + 20 s | 60,000 | 35 | 42 / 60 | 2.0, 0.32 | 507 |
| `long`, 1M listings | 60,000 | 84 | 98 / 147 | 4.3, 0.64 | 2,840 |
| `--batch 1`, clearing its warm-up's backlog | 62,200 | 1,440 | 209 / 317 | 5.0, 0.45 | 960 |
| `--updates 450000 --batch 1000` | 186,000 | 353 if served | 345 / 436 | 5.1, 0.77 | 746 |

## Versions

With a [version](../manual-0.5.0/versions.md) on every operation, an update takes about 40% more of the primary's and the replica's CPU, and 200 more bytes: see the
first two rows above. The p99 of 124 ms is one run; another, in memory at `34aa2a7`, gave 52. A version takes 35 bytes a listing, with ids of 14 bytes.

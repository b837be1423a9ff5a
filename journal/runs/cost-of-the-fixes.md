# What the fixes for correctness cost in speed

`7a438ea` and `6338a51f` took turns, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each ran its own benchmark, with 2M `market` listings. The second has analysis 3, and the first analysis 2.

    bin/tessera-bench run --listings 2000000 --updates max --steady --warm-up 10s --duration 10s
    bin/tessera-bench capacity --listings 2000000 --phases flat --age 10s --warm-up 20s --duration 10s

| | `7a438ea` | `6338a51f` | ratio of the medians |
| --- | --- | --- | --- |
| Top rate, thousands of updates a second | 172, 246, 207 | 193, 190, 195 | 0.93 |
| Searches a second per core, flat out under 60,000 updates a second | 3,410, 4,190, 4,100 | 3,720, 4,220, 3,770 | 0.92 |
| The primary's cores at those 60,000 | 2.06, 2.09, 2.00 | 2.08, 2.07, 2.12 | 1.01 |
| First load, thousands of listings a second, in the first command | 65, 125, 118 | 112, 107, 105 | 0.91 |
| The same in the second | 127, 138, 117 | 111, 102, 104 | 0.82 |

No checked answer was wrong. The first two ratios lie inside the earlier release's own spread, so these runs cannot tell them from no change. The first load is slower in five pairs of six, by 11 to 26%.
Analysis 3 and the heap's ledger are the likely causes, and were not timed apart. Nothing was tuned.

## The final code

`7a438ea` and `c8d797f7` took turns in the same way, with `--phases flat,held --tries 1` in the second command.

| | `7a438ea` | `c8d797f7` | ratio of the medians |
| --- | --- | --- | --- |
| Top rate, thousands of updates a second | 170, 241, 232 | 172, 179, 160 | 0.74 |
| Searches a second per core, flat out under 60,000 updates a second | 4,000, 3,880, 4,240 | 3,140, 2,830, 3,620 | 0.79 |
| The primary's cores at those 60,000 | 2.07, 2.08, 2.00 | 2.50, 2.38, 2.29 | 1.15 |
| First load, thousands of listings a second, in the first command | 61, 129, 111 | 90, 91, 107 | 0.82 |
| The same in the second | 120, 125, 122 | 98, 100, 105 | 0.82 |

No checked answer was wrong. Every run of searches is below every one of the earlier release, so that loss is real, and larger than at `6338a51f`. Which of the later fixes cost it was not measured, and nothing was tuned.
The ballast that now grows before patches is a guess for the primary's share.

## The gap at a failover

`7a438ea` and `92e31f92` took turns on such a machine. Each run has three faults of each kind, given as median / worst, in ms.

    bin/tessera-bench faults --dir D --repeats 3 kill:primary pause:primary

| write gap | `7a438ea` | `92e31f92` |
| --- | --- | --- |
| Primary killed | 561 / 597, 539 / 604, 352 / 597 | 527 / 666, 608 / 608, 595 / 640 |
| Primary paused | 2,136 / 2,213, 2,124 / 2,166, 2,164 / 2,180 | 2,198 / 2,199, 2,211 / 2,226, 2,162 / 2,179 |

Both gaps are about 60 ms longer, and within their targets of 1 and 2.5 s. No other node refused a read, and no run had a violation.

## The fixes after 0.3.0

`b0245f45` and `3f7403a9` took turns on such a machine, with 4M `market` listings. The second has the lease, the version floor, one queue for writes, analysis 4 and joined words that always match.

    bin/tessera-bench capacity --listings 4000000 --phases flat --age 10s --warm-up 40s --duration 15s

| | `b0245f45` | `3f7403a9` | ratio of the medians |
| --- | --- | --- | --- |
| Searches a second per core, flat out under 60,000 updates a second | 3,950, 3,930, 3,610 | 3,580, 2,740, 3,870 | 0.91 |
| The primary's cores at those 60,000 | 2.16, 2.32, 2.14 | 2.12, 2.34, 2.18 | 1.01 |
| Acknowledgement p99, ms | 70, 67, 69 | 69, 73, 68 | 1.01 |
| Segments that a search reads | 20, 19, 17 | 23, 22, 24 | 1.20 |
| First load, thousands of listings a second | 80, 119, 87 | 113, 90, 130 | 1.30, inside the spread |

None of 11,502 checked answers was wrong. The worst run also missed 0.15% of its searches.
The rate still rose in the last 10 s of every warm-up, so the compiler had not settled, and these figures show only the direction.
The guesses cost [8% of the engine's time on `market`, and 55% on real queries](../bugs/joined-words-lose-hits.md). Why there are more segments in all three runs was not traced.

## The fixes of 0.5.0 so far

The first two commands above, by turns on a quiet machine. The first run of `b0401fef` passed its limit of 170 s and gave no figures. No listing that the first command read back was wrong. The second's verdicts were not kept.

| | `b0401fef` | `9b4f867e` |
| --- | --- | --- |
| Top rate, thousands of updates a second | 208, 184 | 165, 187, 157 |
| Searches a second per core, flat out under 60,000 updates a second | 4,380, 3,710 | 4,480, 3,830, 4,140 |
| Acknowledgement p99 there, ms | 67, 69 | 71, 73, 74 |

The top rate seems to have fallen by about a sixth. The cause was not traced. Each commit now also writes a marker.

## 0.5.0 with three partitions

`b0401fef` and `50d07ca4` took turns on such a machine. The market's swells and lulls were left in, so the measured half minute offered about 47,000 updates and 1,550 searches a second, and both releases took them.

    bin/tessera-bench run --partitions 3 --replicas 1 --primary-cores 6 --replica-cores 3 --driver-cores 6 --listings 4000000 \
      --updates 60000 --searches 2000 --checked-searches 20 --exports 1 --warm-up 30s --duration 30s

| | `b0401fef` | `50d07ca4` | ratio of the medians |
| --- | --- | --- | --- |
| Acknowledgement p99, ms | 573, 246, 239 | 268, 376, 324 | 1.32 |
| Search p50, ms | 5.14, 3.05, 2.77 | 3.86, 3.50, 3.04 | 1.15 |
| Search p99, ms | 63.8, 23.8, 19.4 | 38.8, 29.2, 24.1 | 1.23 |
| Searches for each second of CPU | 122, 141, 149 | 129, 134, 144 | 0.95 |
| Wrong answers, of those checked in full | 0 of 6,707 | 0 of 6,659 | |

The host was busy during the first pair. In the other two the new code has the longer latencies. Both releases refused tens of thousands of requests as `overloaded` in the warm-up.

## 0.5.0 with one partition

`b0401fef` and `daa58ab6` took turns on such a machine. The first run of `b0401fef` met a busy host.

    bin/tessera-bench capacity --listings 4000000 --phases flat,top --age 10s --warm-up 30s --duration 15s

| | `b0401fef` | `daa58ab6` | ratio of the medians |
| --- | --- | --- | --- |
| Searches a second per core, flat out under 60,000 updates a second | 1,840, 3,360, 3,360 | 3,050, 3,610, 3,960 | 1.07 |
| Acknowledgement p99 there, ms | 104, 69, 70 | 72, 72, 65 | 1.03 |
| Acknowledgement p99 just after the first load, ms | 121, 115, 141 | 317, 377, 302 | 2.6 |
| Top rate, thousands of updates a second | 182, 200, 221 | 224, 237, 232 | 1.16 |
| First load, thousands of listings a second | 71, 130, 122 | 118, 118, 119 | 0.97 |
| Wrong answers, of those checked in full | 0 of 9,713 | 0 of 11,386 | |

The fall of the top rate that the earlier runs suggested does not show here. The one clear cost is the acknowledgements' tail in the seconds after the load, in every pair. Its cause was not traced, and nothing was tuned. The sync that a large commit now takes for its limit is a guess.

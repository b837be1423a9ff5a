# Search benchmarks

What one replica on 4 cores answers over HTTP, with 4M listings and under a stream of updates. [Benchmarks](../manual-0.5.0/benchmarks.md) has the workload, the
peer's settings and how answers are checked. [The engine benchmark](engine-benchmark.md) times the search alone.

These figures are of release 0.1.0 on the `reference` workload. [Performance](performance-0.2.0.md) has the current ones, on harder traffic.

## Targets

| | target | measured | |
| --- | --- | --- | --- |
| Searches a second, under 10,000 updates/s | 20 times OpenSearch's | 42,100: 18 times | **missed** |
| Each class of search | 10 times, and gets 3 | 11 to 20 times, and gets 4.1 | met |
| Under 60,000 updates/s, with two exports | 32,000 a second, p99 20 ms | Zen 5: 31,900 served, p99 15 ms. Zen 3: 14,900 served, and the rest refused. | met in two runs of three on Zen 5; **missed** on Zen 3 |
| The same at 16,000 a second | p99 3 ms, p99.9 10 ms | Zen 5: 1.4 and 5.2 ms. Zen 3: 4% refused, and p99 56 ms for the rest. | met on Zen 5; **missed** on Zen 3 |
| Beside eight heavy searches | p99 at most doubles | Zen 5: 4.0 ms against 1.4 | **missed** |
| At twice the top rate | 90% of the peak, in time | 66% to 98%, with p99 83 ms | **missed** |
| One export | 15 times OpenSearch's | 440,000 listings a second: 16 times | met |
| Every feature | no slower than OpenSearch | 1.5 times or more | met |
| The baseline, `ab556f1` | | 1.07 times, which is within the runs' spread | no gain shown |

The [Zen 5 runs](#on-a-newer-processor) also had a longer warm-up and their files in memory, so the processor may not be the whole difference. The other rows are Zen 3.

## The runs

Commit `bf9fe14`, on a virtual machine with 32 AMD EPYC cores (Zen 3) and 125 GiB, on a host with other tenants. **Two benchmarks ran side by
side**, on 16 cores each, sharing the disk and the memory's bandwidth. Tessera's nodes had `-Xms4g -Xmx4g -XX:+AlwaysPreTouch`. This was run three times:

    DURATION=25s EACH=800ms experiments/search-figures.sh OUT BASELINE_CHECKOUT

A cell gives the median, then the runs with seeds 1, 2 and 3. Each run had 1,600 to 8,300 answers checked, and none was wrong. In the third
round the machine's cores waited 74 s in all for the host's, against 6 s in each of the others.

The comparison with OpenSearch warms up for 60 s after the load. **All the others warm up for only 25 s**, and the same traffic then ran a third slower:
28,400 a second against 42,100. The primary was twice as busy, so the load's merges had probably not finished. The two halves of the machine were not swapped, so
their share in that is not known. Compare figures only within a table.

### Flat out, beside OpenSearch

Under 10,000 updates a second. The mix is timed for 25 s, and then each class and export for 2.4 s. Tessera has no cache of results or filters.

| a second | Tessera | OpenSearch | ratio |
| --- | --- | --- | --- |
| The mix | 42.1k (42.1k 43.1k 36.1k) | 2320 (2320 2080 2470) | 18.1 |
| `keywords` | 47.1k (49.8k 47.1k 38.5k) | 2420 (2420 1940 2730) | 19.5 |
| `filtered` | 37.7k (40.2k 37.7k 32.5k) | 1920 (1790 1920 2040) | 19.6 |
| `sorted` | 39.5k (39.9k 39.5k 37.7k) | 3110 (3040 3110 3690) | 12.7 |
| `faceted` | 26.4k (29.1k 26.4k 25.7k) | 1690 (1650 1730 1690) | 15.6 |
| `browse` | 29.0k (29.0k 29.0k 27.2k) | 2620 (2020 3240 2620) | 11.1 |
| `get` | 132k (139k 132k 109k) | 32.3k (31.5k 32.4k 32.3k) | 4.1 |
| Listings of one export | 440k (491k 440k 393k) | 27.1k (25.0k 27.1k 31.2k) | 16.3 |
| The same, with a word and a filter | 394k (404k 391k 394k) | 24.8k (22.9k 24.8k 27.1k) | 15.9 |

| during the mix | Tessera | OpenSearch |
| --- | --- | --- |
| p99 with 64 in flight, ms | 5.1 (5.1 4.9 6.0) | 63 (63 72 59) |
| Send to searchable p99, ms | 37 (35 37 43) | 2060 (2060 2210 2020) |
| Replica's memory, MiB | 6610 (6610 6710 6540) | 8670 (8680 8670 8660) |
| Segments | 22 (24 20 22) | 20 (20 23 17) |

### Flat out, beside the baseline

| | Tessera | baseline |
| --- | --- | --- |
| searches/s | 28.4k (29.3k 22.1k 28.4k) | 26.4k (25.2k 26.4k 28.8k) |
| p99 with 64 in flight, ms | 7.9 (7.7 9.4 7.9) | 6.6 (7.2 6.6 6.3) |
| primary cores | 1.12 (1.12 1.22 1.09) | 0.72 (0.72 0.72 0.70) |
| replica MiB | 6550 (6570 6550 6540) | 4450 (4450 4460 4450) |

The baseline searches its mapped files. Tessera holds a verified copy of the index, which counts as its memory.
[Security](../manual-0.5.0/security.md#what-it-costs) has the same run with TLS and keys.

### At fixed rates

The first three columns have 60,000 updates a second, and two exports that are each read at 20,000 listings a second. The last has 10,000 updates a second,
and twice the first run of the table above.

| offered | 32,000/s | 16,000/s | 16,000/s and 8 heavy | 58,600/s |
| --- | --- | --- | --- | --- |
| served/s | 14.9k (14.9k 15.3k 12.9k) | 15.3k (15.7k 15.2k 15.3k) | 15.5k (15.7k 15.0k 15.5k) | 27.7k (25.4k 27.7k 30.0k) |
| missed, % | 54 (54 52 60) | 4.2 (1.8 4.9 4.2) | 3.4 (1.6 6.4 3.4) | 53 (57 53 49) |
| p99 of the served, ms | 99 (99 151 92) | 56 (52 56 61) | 61 (45 85 61) | 83 (86 67 83) |
| p99 of the refused, ms | 118 (121 118 86) | 102 (102 95 180) | 135 (154 135 132) | 56 (85 46 56) |
| replica cores | 3.91 (3.98 3.85 3.91) | 3.24 (3.24 3.19 3.63) | 3.65 (3.49 3.65 3.74) | 3.97 (3.95 3.98 3.97) |
| exported/s, of 40k | 11.8k (11.8k 46.8k 8780) | 43.7k (40.0k 43.7k 49.4k) | 27.5k (36.4k 26.7k 27.5k) | |
| send to searchable p99, ms | 433 (556 433 414) | 117 (98 117 162) | 146 (104 146 170) | 308 (463 308 274) |
| segments | 54 (58 42 54) | 33 (33 30 40) | 33 (28 33 37) | 21 (19 21 22) |

- Under 60,000 updates a second this replica's capacity was about 15,000 searches a second, so even the lower rate left it no slack.
- Exports and heavy searches give way to shoppers. The heavy ones finished at 1.5 a second, and 2.6% (2.1, 2.6, 22) of them were refused.
- 27,700 is 98% of the top rate after the same warm-up, and 66% of the top rate after 60 s.

### Every feature

Searches a second, flat out, after the mix above and under its updates. `Features` and `Typist` in `bench` define them. Each is warmed for 0.4 s
and timed for 0.8 s, so OpenSearch's code for a feature may still be cold, and rates under 200 are rough. Trust the ratios to a factor of two. Answers are
compared with the oracle's, and with OpenSearch's where it has an exact equivalent.

| `--features` | Tessera | OpenSearch | ratio |
| --- | --- | --- | --- |
| `rare-word` | 70.1k (70.1k 75.5k 58.4k) | 5640 (4760 5870 5640) | 12 |
| `common-word` | 30.0k (35.3k 30.0k 24.7k) | 2520 (2520 2510 2560) | 12 |
| `common-words` | 4230 (4230 5100 3540) | 602 (602 586 605) | 7.0 |
| `ten-words` | 39.8k (39.8k 41.1k 29.4k) | 1520 (1350 1640 1520) | 26 |
| `seller` | 35.7k (41.3k 35.7k 33.7k) | 4230 (3410 4250 4230) | 8.5 |
| `100-sellers` | 1960 (1960 2250 1800) | 842 (718 1030 842) | 2.3 |
| `50-categories` | 9040 (9330 9040 7770) | 603 (503 915 603) | 15 |
| `10-ids` | 24.2k (25.6k 24.2k 24.2k) | 4210 (3520 4710 4210) | 5.8 |
| `price-range` | 7680 (7910 7680 6670) | 5100 (4200 5100 5370) | 1.5 |
| `created-range` | 5980 (5980 5920 6970) | 1980 (1600 1980 2090) | 3.0 |
| `exclude` | 11.5k (11.5k 15.7k 8240) | 1500 (1360 1890 1500) | 7.7 |
| `exclude-50` | 25.8k (25.8k 28.3k 19.7k) | 886 (866 886 952) | 29 |
| `word-by-price:asc` | 19.6k (19.5k 27.6k 19.6k) | 2110 (1770 2220 2110) | 9.3 |
| `all-by-price:asc` | 2660 (2660 3540 2110) | 630 (630 554 833) | 4.2 |
| `word-by-price:desc` | 34.1k (34.6k 34.1k 27.0k) | 1900 (1760 1920 1900) | 18 |
| `all-by-price:desc` | 38.0k (43.3k 38.0k 33.4k) | 895 (895 978 846) | 42 |
| `word-by-stock:asc` | 29.1k (29.1k 30.2k 23.7k) | 1130 (1130 910 1160) | 26 |
| `all-by-stock:asc` | 27.0k (27.0k 33.9k 22.7k) | none answered in time |  |
| `word-by-stock:desc` | 3690 (3690 4590 2120) | 1840 (1780 2270 1840) | 2.0 |
| `all-by-stock:desc` | 2870 (2870 3720 2120) | 805 (658 805 835) | 3.6 |
| `word-by-created:asc` | 39.6k (44.1k 39.6k 26.6k) | 1950 (1950 1900 2040) | 20 |
| `all-by-created:asc` | 45.0k (51.4k 45.0k 31.6k) | 818 (807 958 818) | 55 |
| `word-by-created:desc` | 35.4k (38.1k 35.4k 26.6k) | 2100 (1850 2100 2520) | 17 |
| `all-by-created:desc` | 39.8k (48.0k 34.7k 39.8k) | 976 (817 1150 976) | 41 |
| `word-by-popularity:asc` | 30.8k (30.8k 28.0k 31.1k) | 375 (375 290 846) | 82 |
| `all-by-popularity:asc` | 17.1k (17.1k 17.7k 12.4k) | 15 (15 15 21) | 1100 |
| `word-by-popularity:desc` | 37.8k (37.8k 33.6k 42.3k) | 3900 (4030 3480 3900) | 9.7 |
| `all-by-popularity:desc` | 44.6k (44.6k 44.4k 46.4k) | 1230 (1230 1170 1370) | 36 |
| `whole-listings` | 31.6k (33.2k 31.6k 28.1k) | 2880 (2520 2880 3110) | 11 |
| `50-pages` | 41.4k (41.4k 39.5k 47.3k) | 1610 (1110 1610 1770) | 26 |
| `50-pages-by-price` | 12.5k (12.5k 12.1k 12.7k) | 1440 (1530 1220 1440) | 8.7 |
| `1000-hits` | 2320 (2040 2320 2340) | 105 (137 105 86) | 22 |
| `100-facet-values` | 10.0k (10.0k 9450 10.9k) | 762 (802 757 762) | 13 |
| `count-all` | 838 (791 1090 838) | 577 (577 482 578) | 1.5 |
| `facets-of-all` | 344 (344 421 266) | 171 (177 66 171) | 2.0 |
| `prefix-1-letter` | 27.3k (27.3k 28.1k 21.0k) | 0 (0 0 73) |  |
| `prefix-2-letters` | 23.4k (18.4k 23.4k 27.8k) | 154 (154 150 226) | 150 |
| `prefix-3-letters` | 12.3k (12.3k 11.6k 12.9k) | 703 (703 667 750) | 18 |
| `prefix-as-typed` | 7090 (7090 6350 8210) | 74 (78 63 74) | 96 |
| `typos-none-made` | 1190 (1190 1370 1160) | 150 (150 125 224) | 8.0 |
| `typos-one-made` | 2950 (3760 2670 2950) | 331 (510 331 290) | 8.9 |
| `typos-9-letters` | 708 (1130 708 613) | 75 (76 74 75) | 9.4 |
| `most-of-4` | 8090 (8430 8090 7920) | 985 (697 985 1390) | 8.2 |
| `most-of-8` | 4060 (4340 4060 3470) | 1170 (1170 1120 1350) | 3.5 |
| `prefix-typos-most` | 3430 (3430 3550 2860) | 74 (74 74 73) | 46 |
| `price-ranges` | 22.0k (12.9k 22.0k 22.1k) | 686 (685 686 1290) | 32 |
| `sidebar` | 7230 (7230 11.2k 6920) | 632 (555 632 766) | 11 |
| `synonyms` | 15.6k (16.5k 15.6k 13.6k) | 1070 (1070 822 1120) | 15 |

## On a newer processor

Commit `d07e557`, on a virtual machine with 32 AMD EPYC cores (Zen 5) that ran two benchmarks at a time, each in both halves by turns. Each run had
3,700 to 7,100 answers checked, and none was wrong. Both exports kept their rate, to within 2%.

    bin/tessera-bench run --workload reference --updates 60000 --exports 2 --searches N --warm-up 60s --duration 30s --scratch /dev/shm \
        --java-options='-Xms4g -XX:+AlwaysPreTouch'

| searches a second | p99 ms | p99.9 ms | missed % | replica's cores |
| --- | --- | --- | --- | --- |
| 32,000 | 14.6 (9.1 14.6 21.6) | miss (17.8 miss miss) | 0.19 (0 0.25 0.19) | 2.7 |
| 16,000 | 1.42 (1.32 1.42 1.47) | 5.2 (5.2 8.0 4.0) | 0 | 1.7 |
| 16,000, with `--heavy 8`; two runs | 4.0 (3.6 4.4) | 8.8 (7.9 9.8) | 0 | 2.5 |

The runs with narrow vectors had one long-lived cluster on that machine while it was busy, driven by `run --to`: the replica on 4 cores, and the primary and the driver on 2 each.
The index had aged under earlier runs. Runs were 6 to 15 s, their answers were not checked, and OpenSearch was not run.

| traffic | commit | result |
| --- | --- | --- |
| Flat out, under 10,000 updates/s | `37a1670` | 57.9k a second (57.2k 58.1k 57.9k) |
| The same with `-XX:UseAVX=2` | | 59.0k (59.0k 56.4k 60.9k) |
| The same with `-XX:MaxVectorSize=16` too, as on Arm | | 59.5k (59.5k 56.1k 67.7k) |

Narrow vectors cost the mix nothing that these runs can see, and the engine's tests run with each width.

A search there took 61 µs of CPU. The engine had 63% of that, mostly waiting for memory, the sockets about 16%, parsing 5%, replay and shipping 4%, and collection 0.2%.

The journal has the decisions: [heavy work](../heavy-work.md), [shedding](../shedding.md), [idle cores](../idle-cores.md),
[the collector](../collector.md), [warm-up](../warm-up.md) and [narrow ranges](../narrow-ranges.md).

# The figures of 0.6.0

Each section had a new virtual machine of 32 EPYC cores and 128 GiB, which ran nothing else of ours. Each run started a new cluster with 4M listings, and each turn had a new seed.
0.5.0 is `ddf90802`, and ran first in each turn. Figures of different sections must not be set beside each other. [The comparison before](third-comparison-with-0.5.0.md) was of `116849d9`.

## The real shop

This is `75a96814`, with a replica of four cores under 60,000 updates a second. The driver is not part of the project. It warmed for 75 s, searched flat out for 60 s, and then sent 70% of that rate in an open loop for 60 s.
A step stops once it cannot hold a p99 of 20 ms. The seeds were 948511 to 948513, and the host made the cores wait for under a second in each run.

| | 0.5.0, turns 1 to 3 | 0.6.0, turns 1 to 3 |
| --- | --- | --- |
| Searches a second for each core, flat out | 1,239, 1,246, 1,345 | 1,770, 1,670, 1,782 |
| The replica's CPU for each search, µs | 803, 797, 738 | 560, 594, 556 |
| Seconds that the step at 70% lasted | 19, 10, 10 | 60, 60, 60 |
| Its p99 in ms | 200, then over 1% failed twice | 17.8, 8.5, 9.8 |
| Its failed searches; each run's first was a 429 | 420, 707, 482 | 0, 0, 0 |
| Searches a second for each core that were held | None | 1,239, 1,173, 1,251 |
| Longest sampled time until searchable, ms | 124, 505, 132 | 62, 54, 58 |
| First load, s | 49, 41, 36 | 42, 39, 42 |
| Disk at the end, MiB | 5,873, 4,761, 6,167 | 7,092, 6,849, 6,559 |
| Checked answers, none of them wrong | 5,616, 5,023, 5,199 | 7,620, 7,605, 7,559 |

**The medians differ 1.42 times, against an aim of 2.5.** The comparison before gave 1.11, with runs from 1,502 to 1,784. [One cause of such spread](../what-the-compiler-sees.md) was mended in between, but these runs do not show how much of the gain is due to that.
This driver has no oracle for relevance order or facet counts. No export ran and no node failed, and we did not check that each step met a large merge.

## `bazaar`

This is `75a96814` too, and both builds had its driver. The seeds were 959621 to 959623, and the data's fingerprint was `d3d781da`. `held` with one try is one step of 60 s at 70%.

    bin/tessera-bench capacity --home BUILD --workload bazaar --data DIR --phases flat,held --tries 1 --age 20s --warm-up 50s --duration 60s --seed N

| | 0.5.0, turns 1 to 3 | 0.6.0, turns 1 to 3 |
| --- | --- | --- |
| Searches a second for each core, flat out | 142, 128, 121 | 449, 218, 376 |
| Searches missed meanwhile, % | 22, 9.1, 30 | 0, 0.002, 0 |
| Time to acknowledge meanwhile, p99 in ms | 212, 140, 139 | 131, 148, 144 |
| p99 at 70%, ms | 144, then over 1% missed twice | **542, 39, 20.9** |
| Searches refused in that step | 11, 378, 227 | **527**, 0, 0 |
| The replica's index memory, MiB | 7,080, 5,940, 8,150 | 9,780, 8,730, 9,450 |
| First load, thousands of listings a second | 29, 69, 43 | 60, 39, 41 |
| Answers that the oracle checked | 763, 843, 747 | 1,253, 1,212, 1,251 |
| Answers flagged as wrong | 0, 1, 1 | 0, 0, 0 |
| Seconds that the run took | 361, 278, 322 | 424, 484, 485 |
| Seconds that the host made the cores wait | 453, 152, 24 | 74, 166, 3 |

The medians differ 2.9 times, and the turns 3.2, 1.7 and 3.1. **The host was busy and uneven, so this is weak evidence that the aim of 2.5 is met.** The last turn was the quietest. No run held a p99 of 20 ms at 70%.
The runs' lengths explain why the comparison before got no figure within its limit of 340 s.

The flagged answers of 0.5.0 were to `faux leather gaming desks` and `deep cycle battery`. The reasons were cut from the output, so we cannot say whether they are faults or only its older rules of matching.

## Plain searches and the top rate

This is `98f31971`, before the last changes to searches. Both builds had its driver, and the seeds were 915271 to 915273. The primary had 12 cores and the replica 4, with files on one disk.

    bin/tessera-bench capacity --home BUILD --phases flat,top --age 10s --warm-up 30s --duration 60s --seed N

| | 0.5.0, turns 1 to 3 | 0.6.0, turns 1 to 3 | ratio of medians | aim |
| --- | --- | --- | --- | --- |
| Searches a second for each core, flat out | 2,610, 3,000, 2,750 | 2,730, 2,420, 2,300 | **0.88** | 1.5, missed |
| Searches missed meanwhile, % | 1.6, 0.29, 0.22 | 0, 0, 0 | | |
| Time to acknowledge meanwhile, p99 in ms | 102, 87, 444 | 73, 70, 134 | 0.72 | At most 1.1 |
| The same just after the first load | 155, 81, 317 | 175, 118, 157 | 1.01 | As 0.4.0, missed |
| Top rate, thousands of updates a second | 181, 193, 188 | 186, 181, 192 | 0.99 | At least 0.9 |
| The replica's index memory, MiB | 4,570, 4,530, 4,550 | 5,690, 5,880, 5,830 | 1.28 | At most 1.5 |
| Bytes shipped for each update | 609, 644, 637 | 840, 749, 806 | 1.27 | |
| First load, thousands of listings a second | 70, 153, 135 | 125, 153, 122 | 0.93 | |
| Segments | 21, 19, 22 | 21, 21, 24 | | |
| Checked answers, none of them wrong | 4,677, 5,407, 5,402 | 5,966, 5,470, 5,323 | | |
| Seconds that the host made the cores wait | 157, 42, 33 | 33, 50, 46 | | |

Plain searches got slower. The host was busy, but [the engine alone](../what-the-compiler-sees.md) was slower too at a later commit, so it is not noise.

## Feeds

These are single runs of five minutes at `241cfa43`, with files in memory, no cap on the link and the seeds 926381 to 926384. 0.5.0 was not run, and no feed ran for ten minutes.

    experiments/feeds.sh relist --duration=300s
    experiments/feeds.sh single --ramp --duration=300s
    LINK_MB= experiments/feeds.sh long --replicas=2 --searches=4000 --duration=300s
    experiments/feeds.sh market --variant=sale --partitions=4 --replicas=1 --primary-cores=4 --replica-cores=3 --driver-cores=4 \
      --updates=300000 --searches=2000 --ramp --warm-up=60s --duration=300s

| | `relist` | `single` | the sale |
| --- | --- | --- | --- |
| Updates a second | 60,100 | 60,000 | **273,000** |
| Batches refused, % | 0 | 0 | **9.0** |
| Time to acknowledge, p99 in ms | 62 | **144** | **2,120** for those served |
| The same in the worst minute | 64 | 207 | 2,350 |
| Longest time until searchable, ms | 90 | 174 | **2,470** |
| Searches a second | 6,000 | 5,990 | 2,000 |
| Their p99 in ms | 6.5 | 11.7 | **540** |
| The driver's lateness, p99 in ms | 1.9 | 30 | 1,260 |
| Checked answers, none of them wrong | 9,474 | 10,105 | 4,086 |
| Seconds that the host made the cores wait | 2 | 8 | 480 |

Only `relist` meets its targets. In its warm-up, which had no ramp, cold nodes refused 201 batches and 29,886 searches.
The driver's lateness counts as latency. It used 7.3 of its 9 cores for `single`, and 3.5 of 4 for the sale, on a busy host. So the sale is not shown to hold, but this run does not find the cluster's limit either. Its minutes took 261, 257, 260, 296 and 291 thousand a second.

**`long` did not finish.** The host made its cores wait for 467 s. After 220 s it was taking 30,000 to 40,000 updates a second, with 78 to 103 segments. Some 25 s later a node's process ended, which stopped the driver before it had checked the answers.
The logs were lost with the machine. Three nodes' files may have filled the memory, but that is a guess, and the run was not repeated.

## Beside OpenSearch

This is one run of each at `a09df502`, on `market`. OpenSearch 3.9 had [our usual settings](../manual-0.5.0/benchmarks.md#the-peers), and no index of prefixes.

    bin/tessera-bench compare --against opensearch --runs 1 --updates 10000 --searches max --steady --primary-cores 12 --driver-cores 16 --warm-up 60s --duration 60s --seed 937492

| under 10,000 updates a second | 0.6.0 | OpenSearch |
| --- | --- | --- |
| Searches a second on four cores, flat out | 19,900 | 518 |
| Their p99 in ms | 7.9 | 268 |
| Time to acknowledge, p99 in ms | 53 | 164 |
| Time until searchable, p99 in ms | 56 | 2,560 |
| The primary's cores | 0.8 | 4.7 |
| The replica's cores that were still compiling | 0.04 | 0.13 |
| Checked answers, none of them wrong | 8,720 | 1,016 |

That is 38 times, and a longer warm-up might help OpenSearch a little. These are plain searches, and not results pages. The driver cannot send vectors to OpenSearch, so those were not compared.

## Beside the baseline

[The baseline](../baseline.md) can answer neither `market` nor results pages. So both ran `reference` once, each with its own driver, on the machine of the section above. We did not check that the two drivers send the very same requests.

    bin/tessera-bench run --workload reference --updates 60000 --searches max --primary-cores 12 --driver-cores 16 --warm-up 45s --duration 60s --seed 937491

| under 60,000 updates a second | `ab556f1` | `a09df502` |
| --- | --- | --- |
| Searches a second for each core, flat out | 4,030 | 5,330 |
| Their p99 in ms | 12.2 | 7.7 |
| Time to acknowledge, p99 in ms | 168 | 60 |
| The primary's cores | 3.7 | 1.6 |
| Checked answers | 6,580 | 8,353 |

That is 1.3 times. No answer differed from the oracle's, but **the run of 0.6.0 exited with 1**: 544 answers had hits that the oracle does not follow, and were checked only in part. The driver allows one in 50. We did not find out why `reference` now has so many.

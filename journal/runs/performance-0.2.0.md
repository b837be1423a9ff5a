# Performance

What 0.2.0 does on the [`market` workload](../manual-0.5.0/benchmarks.md#market), beside release 0.1.0 (`3657139`). The fixes since [cost some speed](cost-of-the-fixes.md). All machines are virtual, with AMD EPYC
cores, on hosts with other tenants. Two machines of one kind differ by up to a factor of two.

## A replica's capacity

A replica on 4 cores had 4M listings, under 60,000 updates a second. The two releases took turns on an otherwise idle 32-core Zen 3 or 4 machine (CPU family 25), with this one
at `892ef2ce`. The two workloads ran at once, on 16 cores each. Cells list all three runs, of seeds 21 to 23. None of the 62,676 [checked](../manual-0.5.0/benchmarks.md#what-is-checked) answers was wrong.

    bin/tessera-bench capacity --age 40s --warm-up 45s --duration 10s --tries 5

| `market` | 0.1.0 | 0.2.0 | target |
| --- | --- | --- | --- |
| **Searches a second per core, with p99 within 20 ms** | None of the five rates tried | **2,190, 2,250, 2,420** | 3.5 times: there is no ratio |
| The same, flat out | 804, 719, 950 | 3,330, 3,430, 4,260 | |
| Flat out, as a share of the rate with no writes | 40%, 40%, 49% | 64%, 59%, 62% | 80%: **missed** |
| At half the held rate, p99 and p99.9 in ms | | 5.5 and 15, 8.2 and 67, 15 and 167 | 3 and 10: **missed** |
| Acknowledgement p99 beside searches flat out, ms | 244, 355, 149 | 57, 54, 47 | |
| First load, listings a second | 68,200, 105,000, 110,000 | 126,000, 113,000, 131,000 | Twice: **missed**, at 1.2 |

| `reference` | 0.1.0 | 0.2.0 | target |
| --- | --- | --- | --- |
| **Searches a second per core, with p99 within 20 ms** | 4,380, 3,710, 4,580 | **5,390, 5,930, 7,560** | 2.5 times: **missed**, at 1.35 |
| The same, flat out | 6,670, 5,660, 7,480 | 8,220, 9,040, 10,200 | |
| At half of each release's held rate, p99 in ms | 2.5, 2.5, 1.8 | 2.4, 3.6, 2.8 | 3: met in two runs |
| First load, listings a second | 74,400, 106,000, 115,000 | 133,000, 122,000, 133,000 | |

- At the held `market` rate the replica used 2.9 to 3.3 of its 4 cores.
- The first rate that is tried is 70% of flat out, and no higher one is tried if it fails. It failed in 11 of the 12 runs. Where the codes were kept, every search that failed at that rate [was shed](../unexplained-records.md#failures-at-70-of-the-peak) with `overloaded`.
- In the second pair of runs the machine's cores waited 30 and 72 s for their host, and in the others under 8 s.

## Ten minutes of writes

60,000 updates a second were offered to 4M listings, with no searches, at `df0b4fa9`. The primary had 6 cores and its replica 2. Three clusters shared a 32-core machine in each of three rounds:
`market` on the disk, and two variants with their files in memory. Each run had about 1,000 answers checked, and none was wrong.

    bin/tessera-bench run --updates 60000 --steady --warm-up 10s --duration 600s --replica-cores 2 --driver-cores 2 [--variant V]

The host was busy. The machine's cores waited for it for 3,810, 477 and 1,430 s in the three rounds, beside 10,000 to 12,000 s of work.

| | round | updates a second | missed | p99 of the other acks, ms | searchable p99 and worst, ms | bytes shipped an update | segments, first and last third |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `market` | 1 | 57,400 | 4.5% | 532 | 551, **4,640** | 820 | 29, 23 |
| | 2 | 60,000 | 0.03% | 147 | 155, 441 | 827 | 24, 21 |
| | 3 | 60,000 | 0.02% | 134 | 145, 379 | 821 | 25, 25 |
| `sale` | 1 | 59,700 | 0.65% | 171 | 332, **3,710** | 474 | 26, 20 |
| `relist` | 2 | 59,900 | 0.25% | 149 | 153, 363 | 878 | 24, 23 |
| `refresh` | 3 | 60,000 | 0.03% | 255 | 269, 518 | 1,190 | **23, 29** |
| `indexed` | 3 | 60,000 | none | 103 | 114, 320 | 832 | 21, 19 |
| Single listings with keys (`--batch 1`) | 2 | 60,400 | 1.8% | **14,900** | 184, 429 | 1,020 | 24, 23 |

- **The targets of 50 ms to acknowledge and 100 ms to be searchable, at p99, are missed.** In rounds 2 and 3 the log's sync took over 20 ms for 2% of the time, and up to 230 ms.
  Alone on the machine for 70 s, the p99s were 47, 50 and 44 ms, and 50, 54 and 47 ms, and nothing took over 111 ms to be searchable.
- **Single listings do not hold the rate.** The primary used 5.1 of its cores, and the driver was 10 s behind at the end.
- **`long` is not shown.** Its run in round 1, at 2M listings, ended without a result. Flat out for 10 s at 500,000 listings, it took 63,000, 80,000 and 80,000 a second.
- **Memory is not shown to be flat.** The primary's grew by 0.7 to 2.5 GiB in each run, to at most 8.4. That includes a heap of up to 4 GiB.
- On `market` the primary used 2.4 to 2.9 cores, and the replica 0.44 to 0.55.

The next rates are of one cluster with 6 cores for the primary, in turn with 0.1.0. The top rate is over 10 s, after a load of 4M and 10 s of warming.

    bin/tessera-bench run --updates max --steady --warm-up 10s --duration 10s [--home RELEASE]

| `market` | 0.1.0 | 0.2.0 | target |
| --- | --- | --- | --- |
| Top rate, at `c160ea0a` | 67,500, 76,400, 77,200 | 192,000, 210,000, 184,000 | Twice: met, at 2.5 |
| The same at `df0b4fa9`, while the node [rehearses searches](../warm-up.md), as a primary then did for 20 s after a first load | 49,800, 75,000, 63,500 | 102,000, 109,000, 95,100 | |
| First load, listings a second, at `df0b4fa9` | 58,000, 95,900, 90,600 | 106,000, 121,000, 103,000 | Twice: **missed**, at 1.2 |
| Bytes shipped an update over ten minutes, with 0.1.0 from an earlier day | 3,030, 2,930, 3,310 | 820, 827, 821 | A third: met, at 27% |
| The same with 2 KB descriptions, at 2M listings and `c3958fa` | 13,300, 12,900, 13,600 | 2,420, 2,400 | A quarter: met, at 18% |

The top rate has not been compared with OpenSearch's on `market`. On `reference`, 0.1.0 took [10 times as many](first-release-writes.md). [The journal](../write-stalls.md) has what limits these figures.

## A shop's traffic

Results pages with `most`, typos, relevance and facets, with keystrokes and category pages, on 4M listings made from real English text. One replica of 4 cores served them under 60,000 updates a second.
The releases took turns, three times each, with 90 s of warm-up and 60 s for each rate. [The journal](shop-against-0.3.0.md) has the details.

| | 0.3.0 | 0.4.0 | target |
| --- | --- | --- | --- |
| Searches a second for each core, flat out | 744, 784, 788 | 1,306, 1,292, 1,023 | Three times: missed |
| Runs that held 70% of that at a p99 of 20 ms | 0 of 3 | 2 of 3, one with 0.14% refused | Missed |

In the last run the machine waited 121 s for its host, and in the others under 1 s.

## 400M listings

One run of `market`, in 24 partitions. It took 54 machines of 8 cores and 32 GiB with two rows, and 78 with three. Six of them were the primary's group and the drivers. It had no TLS.
Their hosts took up to 69% of a machine's busy time, and a bare TCP handshake had a p99 of 10 ms in the median minute and 90 in the worst.
[The journal](four-hundred-million.md) has the commits, the commands and each minute.

| | target | measured | |
| --- | --- | --- | --- |
| First load | 30 minutes | 12.3 minutes | Met |
| Updates a second for 15 minutes, beside two exports | 60,000 | 60,000, none refused | Met |
| Acknowledged, p99 | 100 ms | 362 ms; 487 in the worst minute | **Missed** |
| Searchable, p99 | 1 s | 625 ms; 868 in the worst minute | Met |
| Merge debt | Flat | None, but the deleted share was still growing | Met for those minutes |
| Searches a second for each of two rows | 12,500 | 12,425 answered, and 0.6% refused | **Missed** narrowly |
| Their p99 | 20 ms | 193 to 206 ms, by driver, with a median of 38 to 46 | **Missed** |
| Full results pages, on three rows, for a minute | | 1,490 a second for each row, with a p99 of 393 to 484 ms and 0.5% refused | |

No answer was wrong. An oracle checked 57,323 in full, and the hits of 10 million more were checked against the writes.

Each fault was made once, on three rows, under 60,000 updates and 25,000 searches a second. The targets are 3 s and 0.1%. No acknowledged write was found lost.

| fault | writes stopped for | searches that failed |
| --- | --- | --- |
| A builder is killed | 0.9 s | None |
| The primary is killed | 1.0 s | None |
| A standby is killed | Under 0.5 s | One |
| A builder is paused for 20 s | **3.9 s** | 1,442, or 0.1% of a minute's |
| A row with ten builders is cut off for 30 s | 2.8 s | **A third, for as long as it lasted** |
| A builder is killed, and returns with an empty disk | 1.8 s | **5,939, or 0.15% until it was ready** |

The cut left one partition with two machines whose hosts took half of their time, which is [the likely cause](../shedding-at-the-gatherer.md) of that third.

## Four partitions

One run of 38M `market` listings in four partitions and two rows, on one 32-core machine with 3 cores for each partition's node, for three minutes after two of warm-up.
It held 60,000 updates and 2,000 searches a second, and none of 1,438 checked answers was wrong. [The journal](partitions-on-one-machine.md) has the command, each minute, and the exports that failed.

| first load, listings a second | acknowledged, p99 | searchable, p99 | search, p99 |
| --- | --- | --- | --- |
| 131,000 | 65 ms | 83 ms | 10.6 ms |

## Thirteen machines

**A primary and twelve 8-core replicas hold 150,000 `market` searches and 60,000 updates a second, with a search p99 of 8 to 12 ms.** They do not with the relisting seller.

The catalogue was 4M listings, and two 30-second exports always ran. Six more machines drove it, at steady rates, without TLS. The network is a tunnel that takes about 1.3 of a replica's cores. It
carried 50 to 300 MB/s, by pair and direction, against a stream of 30. Four of the machines were about half as fast as the rest.

    C="--to h0:7400 --slices 9 --steady --balance LEAST_REQUESTS --warm-up 120s --duration 10m"
    bin/tessera-bench run $C --slice 0 --updates 60000 --searches 10000 --exports 2
    bin/tessera-bench run $C --slice N --updates 0 --searches 28000                  # N = 1 to 5

| | target | ten minutes, `2c17f893` | ten minutes, `e333c184` | two replicas down, 90 s, `3679d9d0` | `relist`, 150 s, `2c17f893` |
| --- | --- | --- | --- | --- | --- |
| Warm-up after the load, s | | 120 | 70 | 140 | 80 |
| Search p99 by driver, ms | 20 | 8.1 to 12.4 | 15.9 to **21.5** | Under 20: 0.27% took longer | **120 to 129** of those answered |
| Search p99.9, ms | | 28 to 34 | 83 to 105 | | |
| Searches that failed | 0.01% | 13 of 90 million | **0.031%** | 0.008%, as the two died | **21%** |
| Acknowledgement p99, ms | 50 | 44 | **52** | 40 in the median second | **189**, and 2.5% failed |
| Send to searchable on the worst replica: p99, worst, ms | 250 | 169, 851 | **2,230**, 6,670 | Worst 759; over 250 in 7 of the seconds | **Up to 19,000** |
| A replica's cores: the node; with the tunnel | 4.8 | 2.7 to 4.2; 3.7 to **5.4** | 3.7 to 4.8; 4.8 to **6.0** | 3.9 to 4.7; 5.2 to 6.2 | 4.5 to 5.9; 5.4 to 7.1 |
| Segments | | 23 | 27 | 26 | 71 |
| Wrong answers | none | 0 of 6,025 | 0 of 6,025 | 0 of 6,025 in its whole run | 0 of 6,023 |

- **Balance by requests in hand.** In round robin the four slow machines shed and left the rotation again and again, and 2.6 to 8.6% of searches failed. That run lasted a minute, on an earlier build, and two of its four drivers were overloaded.
- **Let a first load settle.** For up to a minute after it, cold nodes refuse much of this traffic. Nearly all the failures of the run at `e333c184` came in its first minute.
- Under `relist` the stream was 45 MB/s, which the slower links did not always carry. Eight replicas passed the lag limit at times. With three times the segments the cores were full. We did not separate those causes, or find the rate that holds.
- With 2 KB descriptions and 2M listings the cluster took only 19,000 to 32,000 updates a second. The primary's link was full: a probe's round trip took up to 68 ms. That run was cut short and not checked, and other machines were starting on the same hosts.
- These machines stall their own network. In the first column's run, a UDP probe on each replica waited over 20 ms in 6.5% of the seconds, and up to 500 ms. Of all searches 0.17% took over 20 ms, and 0.10% did so in those seconds.

### Through faults

Each fault was made once, under the same traffic, at `b42e84e3` or `3679d9d0`. The usual p99 of a second was 11 to 14 ms. The drivers do not repeat a failed search.
[`ClientShoppers`](../../experiments/ClientShoppers.java) sent 500 a second through the Java client, and **none of those failed** unless every node was down.

| fault | search p99 in the worst second, ms | drivers' searches that failed | |
| --- | --- | --- | --- |
| A standby's disk is capped at 20 MiB/s | 67 | none | It was out of the rotation and the group within 3 s. |
| A replica's link is capped at 60% of its stream | 46 | none | It left the rotation after 3 s. |
| A relay loses power | 36 | 1,216 | Five other nodes' p99 doubled, for under 3 s. |
| A replica is emptied and joins again | 66 | 526 | It served after 16 s and was ready after 37. |
| The primary loses power | 15 | none | A new one took over in 2 s. Its own p99 was 24 to 30 ms, against 9, for 9 s: **more than double**. |
| A rolling restart of all 13, in 400 s | 80 | none | 0.29% of searches took over 20 ms. Three handovers held writes for 0.8, 2.7 and 0.6 s. |
| Two replicas are saturated for 40 s | 40 | none | 30 segments, against 27 before |
| Two replicas' links are capped at 40 MB/s | 37 | none | 30 segments; send to searchable up to 881 ms |
| Everything loses power, twice | | all for 10 s, then ever fewer | p99 was back 45 and 55 s after the restart: **the target of 30 is missed**, since all nodes are cold at once. |
| Four replicas move 70 ms away | | 0.04% | They never refused reads, but were up to 4.9 s behind for the first 20 s. Then the stream crossed once, and the worst send to searchable was 459 ms. |

- The worst seconds of the single faults are no worse than those without one, which reach 87 ms.
- After the second power cut none of 6,025 answers was wrong, which covers the acknowledged writes to the listings that the driver follows. In the first the driver failed before its check.
- With the far zone, acknowledgements were unchanged. The balancer kept most shoppers near, which raised the p99 of the three slowest near replicas to 30 to 60 ms.
- The runs with faults were on 8 GiB disks, where the pin limit cut some exports short.

### Overload

One replica was sent more than it could answer, beside the updates. Its peak is a closed loop on 192 connections. Each row is one run of 20 s.

| replica | peak a second | offered | answered within 50 ms, of the peak | target |
| --- | --- | --- | --- | --- |
| 8 cores | 28,500 | 57,000 | 102% | 85% |
| 8 cores | 28,500 | 142,000 | **none**, though 80% were answered | 60% |
| 3 cores of 8, so that the tunnel has its own | 8,700 | 27,000 | 134% | 85% |
| The same, a minute later | 8,700 | 67,500 | 171% | 60% |

In the second row the tunnel passed only about 100,000 requests a second, so the drivers fell 13 s behind, and the replica's lag once reached 1.2 s. After each of the first two, p99 was usual again within 4 s.
The 3-core replica was still warming when its peak was taken. Against the most that it ever answered, 15,100 a second, its rows are 78% at 1.8 times and 99% at 4.5 times. Its lag stayed under 140 ms.

Eight of [the costliest searches](../../experiments/costly_searches.py) ran at once for 30 s, at 350 ms each, beside 6,000 shoppers a second. The shoppers' p99 in the median second went from 6 or 7 ms to 7 or 8.

## The engine alone

These are **means of thread CPU time in µs, on a shared Zen 5 machine at three to eight times as many threads as cores**. Each is one run. Like runs differed by up to half, so only ratios
within a run mean much. There is no HTTP, and answers are not checked against the oracle.

    bin/tessera-bench aged --writing --threads 3 [--listings 40000000]      # TESSERA_JAVA_OPTS=-Dtessera.searchCaches=false turns the caches off

| `market` | mix | keywords | filtered | faceted | sorted | category | typing | count |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4M, 15 segments, 12,000 updates/s | 123 | 46 | 61 | 75 | 78 | 226 | 300 | 200 |
| 40M, 20 segments, 15,000 updates/s | 394 | 155 | 204 | 242 | 360 | 516 | 914 | 1,630 |

Updates were slowed to keep about a replica's ratio of them to searches. Typing is 38% of the time at both sizes. `reference` at 4M took 55 µs under 60,000 updates a second.

For the next table, three builds took turns on one store in one JVM. The run at 40M had only 100,000 searches, too few to fill its caches.

| the mix | as released | no match cache | no cache of matches, terms, starts or counts |
| --- | --- | --- | --- |
| 4M | 183 | 182 | 207 |
| 40M | 622 | 643 | 618 |

### Sorts, ranges and counts at 40M

These [searches](../../experiments/hard_searches.py) ran mixed, about 20 of each kind a second, under 60,000 updates a second. The target is 2 ms, and 5 ms for the facets.

    bin/tessera-bench aged --listings 40000000 --writing --threads 3 --warm-up 120s --duration 40s --searches hard.ndjson

| sorted by price, time or stock, either way | ms | others | ms |
| --- | --- | --- | --- |
| Everything | 0.60 | A narrow range of prices | 1.15 |
| A range of prices, by price | 0.85 | A wide one | 0.25 |
| The same, by time or stock | 1.01 | Exact count: in stock | 0.83 |
| One word | 1.18 | Of a category; of a word | 0.97; 0.98 |
| A category, in stock | 1.27 | Of a condition | 1.56 |
| A category, half of them second pages | 1.03 | Of a range of prices | 1.66 |
| A category's range of prices, by price | 1.85 | Two exact facets of a category of 1.6M | 1.20 |
| Three categories | **3.25: missed** | The same, in stock | 1.47 |

Exact counts of ranges and exact facets are this quick only while they are asked for often. The first after a long pause reads every candidate: about 0.2 s for a range of prices,
and up to 0.1 s for the facets of a common word. A category's first two sorts after a merge also read all of it.

## Many nodes, and one large index

These were single runs of 0.1.0 on `reference`. The journal has the methods and all the figures.

- [A thousand nodes](first-release-scale.md), run by [`experiments/ladder`](../../experiments/ladder), cost the primary no more than 13 did. One run of 0.2.0 at 286 nodes was slower, and its driver called nine answers wrong, probably by its own fault.
- [From 4M listings to 80M](first-release-growth.md), run by `tessera-bench grow`, a node's heap and start-up stayed nearly flat, and a search cost three times as much.

## Not measured

Only 0.1.0 has been run beside OpenSearch or Lucene on a quiet machine. The figures in [searches](search-benchmarks.md) are of 0.1.0 on `reference`, which is easier traffic.

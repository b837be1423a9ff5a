# The runs behind the figures of 0.4.0

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

Each comparison had a fresh virtual machine of 32 AMD EPYC cores, on which 0.3.0 (`b0245f45`) and the new build took turns. The manual has the last figures.

## Plain searches, before the last changes

    bin/tessera-bench capacity --listings 4000000 --phases flat,held,idle --primary-cores 12 --replica-cores 4 --driver-cores 10 --age 25s --warm-up 45s --duration 15s --tries 4

| searches a second for each core | 0.3.0 | `b0401fef` |
| --- | --- | --- |
| Flat out | 4,050, 4,220, 4,430 | 3,920, 3,980, 3,930 |
| With a p99 within 20 ms | 2,480, 2,590, 2,710 | 2,890, 3,240, 3,190 |
| With no writes | 5,670, 4,540, 5,800 | 5,290, 4,980, 4,810 |

We had expected the work on young segments to show here. Instead a plain search had become dearer, by guesses at joined and split words and by less inlining. We should have run this long before.
Every rate that the new build failed, it failed by shedding, which led to [the work on the held rate](the-held-rate.md). Each release used its own driver.

## The last searches

| what | build | cores of the primary, replica and driver | on the other half of the machine |
| --- | --- | --- | --- |
| The shop, seeds 81 to 83, files in memory | `634fc0ba` | 6, 4, 6 | The next row |
| The command above at 4M, seeds 81 to 83 | `634fc0ba` | 6, 4, 6 | The shop |
| At 20M, with `--age 30s --warm-up 35s`, seeds 41 to 43 | `02b1450d` | 8, 4, 4 | OpenSearch beside 0.3.0, and `RefinedCost` beside the new build |
| The shop on OpenSearch, with 75 s of warm-up, files in memory | | 8, 4, 4 | 0.3.0 at 20M |

- Sharing a machine probably costs both sides: 0.3.0 ran a seventh slower than in the table above. So the two tables cannot show what the last changes gained alone.
- At 20M the two sides had different neighbours, and OpenSearch had another machine than Tessera's shop.
- The machine waited 233 s for its host in the first run of 0.3.0 at 4M, and at most 15 s in the others.
- The new build's compiler took under 0.05 cores when flat out.
- The shop held 70% of its peak with p99s of 15.9, 11.0 and 12.4 ms. 0.3.0 had 70.7, 72.1 and 30.6 at 70% of its own. OpenSearch had 93 to 145 ms at 30% of its own.
- [The query cache](query-cache.md) gained nothing on other text and requests, so expect less than 1.9 times where queries seldom repeat.
- The rate with no writes varies with the 6 to 12 segments that the writes happen to leave.

## Feeds

These are **single runs**, of 20 s after 25 or 30 s of warm-up, by `experiments/feeds.sh`. A primary on 8 cores had three replicas, and 6,000 searches a second ran beside the updates.

The first try, at `e96c5451`, put all four nodes on one disk. `market` had 1.4% of its batches refused and an acknowledgement's p99 of 452 ms, `relist` 0.19% and 229 ms, and the top rate was 124,000.
We feared a regression. But such a disk writes 335 MB/s, which four nodes fill. Single listings fell 9 s behind while the nodes were cold, and then only just held 60,000 a second.
A lone put took 9.5 ms at the median, against 9.0 on 0.3.0, and 50 ms at p99 on both. Its cause is not known.

| with the files in memory | 0.3.0 | `a8377d64` |
| --- | --- | --- |
| `market`: acknowledged and searchable, p99 ms | 128, 178 | 70, 75 |
| First load, listings a second, in two runs | 74,500, 143,000 | 123,000, 131,000 |
| Top rate, and its segments | 188,000, 91 | 205,000, 49 |
| 2 KB descriptions at 1M listings, with the link capped | 51,100 | 57,000 |

No checked answer of the new builds was wrong. The new oracle rejected 5 of 0.3.0's 4,033 answers in the last row, and we did not look at them.

Only `relist` was then run three times on each release, at `083d8536`. The manual has those figures. The releases differ mainly in the warm-up after the load, when 0.3.0 refused 42,000 to 56,000 searches and the new build 4,000 to 5,000.
0.3.0's compiler still took a third of a core. One machine does not show the failures that a relisting caused on thirteen, so these runs do not prove them mended.

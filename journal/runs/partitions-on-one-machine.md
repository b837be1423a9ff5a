# 38M listings in four partitions, on one machine

## The question

Do partitions do the main job at a size where merges, checkpoints and tables matter? 40M in two rows did not fit the 80 GB of disk by our estimate of 2.1 GB a million, so the run had 38M.

## The run

One run of `0d81ae66`, on a 32-core EPYC virtual machine that ran nothing else. Each of the eight partition nodes had 3 cores, the primary's group shared 3, and the driver had 5. All shared one disk.

    bin/tessera-bench run --partitions 4 --replicas 1 --primary-cores 3 --replica-cores 3 --driver-cores 5 \
      --replica-option=--index-memory=9GiB --listings 38000000 --updates 60000 --searches 2000 --exports 2 \
      --steady --warm-up 2m --duration 3m

The load took 289 s, or 131,000 listings a second. None of 1,438 checked answers was wrong. No node was made to fail.

| minute | acknowledged, p50 / p99 / worst ms | searchable, p99 ms | search, p50 / p99 ms | segments | dead | cores: primary, a builder, a standby |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 29 / 59 / 231 | 79 | 2.5 / 12.8 | 11.0 | 6.4% | 0.62, 1.64, 1.00 |
| 2 | 28 / 65 / 287 | 80 | 2.3 / 9.6 | 11.8 | 8.4% | 0.60, 1.50, 0.98 |
| 3 | 28 / 68 / 152 | 92 | 2.4 / 9.8 | 14.5 | 10.3% | 0.60, 1.50, 0.99 |

No write or search was missed in those minutes, and each exported over 39,800 of the wanted 40,000 listings a second. **But 36 exports failed**, counting the warm-up, and the benchmark then kept neither their times nor their reasons. A small run then found [a likely cause](../bugs/shed-ask-cuts-export.md).

## What it does not show

- **Flat merge debt.** Dead listings were still growing by 2% a minute, and the acknowledgements' p99 rose each minute. Three minutes end before the large segments are rewritten.
- **The search rate.** 1,000 a second for each row is far from 12,500, and no higher rate was tried.
- **The load.** At this rate 400M would take 51 minutes, against a target of 30. Here four builders had 12 cores in all, and we did not see whether they were the limit.

## Sixteen partitions need more machines

[The price of a round](../partition-rounds.md) was taken on such a machine too, with 4M listings. With 16 partitions its 34 nodes saturated it, at a load of 165, and a fifth of the writes were refused.
So one machine cannot say what the slowest of 16 syncs costs, whatever the size of the catalogue.

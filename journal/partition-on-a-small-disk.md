# A partition of 20M listings on 24 GB

**Question.** Does its merge debt stay flat under 3,000 updates a second, with two exports running? Dead listings reach their limit only after some 80 minutes, which no run on real machines lasts.

`experiments/feeds.sh small-disk` has a tenth of the listings on a tenth of the disk. Each row is one run, on four crowded cores.

| updates a second | result |
| --- | --- |
| 6,000 for ten minutes, which is twenty times the share | The load fitted. Segments were 18.3 early and 19.8 late, and the large ones stayed near 19% dead. None of 1,743 answers was wrong. 15 exports expired, as they must: at this rate 45 s of the stream alone pass the limit on pinned bytes. |
| 300, the true share, after a burst had made 19.8% dead | The debt was 0 and 15 MB were pinned. **But rewriting the largest segment expired the pins twice.** It had 236 MiB, and the limit was 236 and 245 MiB. |

The burst's files were probably still being deleted then, which lowers the limit. Without them arithmetic gives about 300 MiB for snapshots, so an export would just survive. That was not run.

## One of 24 partitions

    experiments/feeds.sh small-disk --listings=1670000 --updates=10000 --searches=0 --warm-up=0s --duration=10m

That is forty times its share, so the ten minutes have the updates of nearly seven hours. In one run none was refused, and none of 1,032 answers was wrong.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Dead, % | 7.7 | 14.6 | 18.5 | 18.1 | 18.6 | 18.7 | 18.3 | 18.8 | 19.4 | 18.4 |
| Segments | 21 | 19 | 25 | 18 | 17 | 20 | 24 | 26 | 19 | 24 |

The index levelled off at half of the disk. Read twice a second, the disk was at most 70% full in the load and 79% afterwards, with up to a fifth of it pinned.
The debt reached 40 segments in the load, and no more than 6 once that had been worked off. Writes stop at 64.
26 exports expired, since a stream forty times too fast pins forty times too much. So this run says nothing about exports.

## The size of segments

A merge may retire a quarter of the limit, which falls as the disk fills. So the load's first large segment has a tenth of the disk, and later ones half of that. There were ten in all.
Fewer would [make searches cheaper](search-across-partitions.md#one-large-partition), by about 4% for each. But every segment must one day be rewritten alone, and the largest is already as much as the pins allow. So the cap stays.
By arithmetic, a disk of three times the index has room for both.

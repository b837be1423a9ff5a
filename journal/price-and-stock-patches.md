# Price and stock changes: in place, or by re-indexing

70% of the reference updates change only a price or the stock. At first each one read its listing, analysed it again and
shipped it in a new segment, which every later merge shipped again: about 2,000 bytes an update at 1M listings, against a
target of 1,000. Now a commit logs (segment, position, new value), and merges fold the values in. The format and the rules
for what goes in place are in [the segment format](manual-0.5.0/formats/segment.md#patches).

## Both ways, measured

1M listings, aged by 1.5M updates and measured over 1.5M more at 60,000 a second. Re-indexing is the commit before
"Change price and stock in place", and has two runs. Both sides compress stored listings.

| for each update | re-indexing | in place |
| --- | --- | --- |
| Bytes shipped: commits, merges in the log, merge files | 465 + 413 + 1,317 and 465 + 411 + 1,105 | 165 + 142 + 369 |
| Bytes shipped, in all | 2,195 and 1,981 | **675** |
| Primary's CPU, µs | 36.2 and 38.5 | **16.5** |
| Of that, flushes / merges | 12.4 / 19.2 and 13.1 / 20.5 | 6.6 / 5.8 |
| Replica's CPU, µs (cores at 60,000 a second) | 2.3 (0.14) | **1.2 (0.07)** |

| µs, mean / p99 | re-indexing, 21 segments | re-indexing, 23 segments | in place, 18 segments |
| --- | --- | --- | --- |
| keywords | 57 / 198 | 69 / 239 | 56 / 200 |
| filtered | 78 / 341 | 96 / 434 | 92 / 516 |
| sorted | 69 / 293 | 82 / 350 | 72 / 346 |
| faceted | 141 / 968 | 171 / 1,214 | 151 / 1,115 |
| browse | 143 / 483 | 171 / 638 | 218 / 784 |
| **all searches** | **77 / 455** | **93 / 575** | **86 / 631** |
| get | 14 / 48 | 16 / 61 | 14 / 46 |
| words, `stock:asc` | 37 / 331 | 46 / 333 | 61 / 748 |
| words, `stock:desc` | 31 / 193 | 40 / 252 | 171 / 3,881 |
| all listings, `price:asc` | 52 / 199 | 61 / 199 | 325 / 503 |
| all listings, `price:desc` | 35 / 114 | 38 / 97 | 66 / 117 |
| all listings, `stock:asc` | 39 / 98 | 43 / 106 | 345 / 551 |
| all listings, `stock:desc` | 46 / 120 | 52 / 139 | 2,004 / 3,154 |

Runs of the same code differ by 20%, and all classes move together. Keyword searches read no column, so they serve as a
yardstick: against them the mix costs 13% more, filtered searches 20% more and browsing 55% more. That is the price.

Two other workloads, at 200,000 listings and before the change to the filter loop below:

| workload | bytes shipped | primary's CPU, µs |
| --- | --- | --- |
| Only the reference's patches, in place | 238 | 9.5 |
| Patches of 1,000 hot listings, in place | 64 | 5.2 |
| The same, re-indexing | 273 | 10.9 |

The method is `experiments/AgedIndex.java DIR 1000000 1500000 reference`: a primary's store and a replica's on one thread
in virtual time, on a RAM disk, timed by thread CPU time. It leaves out HTTP, the network and the collector. The machine
was a 32-core AMD EPYC, often loaded several times over. A larger catalogue has more tiers and will ship more.

## The design, and why

These choices were reasoned. Only the chosen side was built.

- **One long for each position and field**, holding the newest value as a move from the written one, and the stamp of its
  patch. One load gives the value and whether this snapshot may see it, with no lock and no fence. An unpatched position
  is all zeros, so adding the move needs no branch. Older values are in an undo journal.
- **Stamps are never reused.** Deletes can be truncated and overwritten when a primary steps down. Patches cannot: a reader
  may be walking back through an uncommitted entry while another listing's patch overwrites it.
- **64 patches of one value, then re-index.** Skip pointers would have bounded an old snapshot's walk too. The cap is
  simpler, and also stops a flash sale from filling a large segment's journal and forcing its rewrite.
- **Drift is tracked, and the band is only policy.** A search stops walking a sorted prefix when the greatest recorded move
  could not change the page. The primary logs the drift, so replay reads nothing of the segment.
- **The present value must be in the band, as well as the new one.** A patch that arrives during a merge becomes a move from
  the merged value. Without this rule such moves could grow with every merge.
- **A bit for each large listing.** The 1 MiB limit needs the listing's size, and the stored length stops telling it once
  listings are compressed.

## Trying to win the searches back

A profile put 13 to 16% of search time in reading the slots. We guessed cache misses, and were wrong three times. The
figure is browsing's cost over keyword searches', which is 2.5 with re-indexing.

| attempt | ratio | kept |
| --- | --- | --- |
| As first written, five runs | 4.3 to 4.4 | |
| A bitmap of patched positions, read before the slot | 4.5 | No |
| Marking rejects and compacting in separate passes, to overlap misses | 4.6 | No |
| In a sort's scan, dropping by written value before reading any slot | 4.2 | No |
| No call in the filter and gather loops | 3.9 | Yes |
| That, with the bitmap | 3.8, and dense scans 20% slower | No |

The compiler's inlining log showed the walk back through the journal as a real call inside the loop, although searches of
the newest snapshot never made it. The loops now read the newest slots, note whether any was too new, and if so do the
batch again exactly. Most of the gap remains, and is not explained.

## What is still slow

- **Sorting by stock.** Stock leaps to and from zero, so its prefixes are of no use, and the sort scans until it has a page
  of the extreme value. The reference has many listings at both extremes. With few, `stock:desc` reads every match. An
  upper bound for each block of positions would skip most of them; it was not tried.
- **Many listings at one price.** The reference has a floor of 0.49, and `price:asc` must walk all that lie within the drift
  of it. We take that to be the sixfold cost over all listings.
- **Checkpoints and start-up** grow with the number of patched listings, as they do with deletes.

## Do the tests see faults?

Twelve were planted, one at a time. The search oracle on 70,000 listings caught all four in the prefix walk: no drift,
half the drift, a cursor that skips by written value, and offering a listing twice. Forty seeds of the store simulation
caught six of eight: patches lost from a merge's record (27 seeds), its trailer (9) or a checkpoint (6), old snapshots
seeing new values (36), lost decimals (30), and a text patch that missed a number set in the same flush (9). They missed
uncommitted patches not being undone, and a column's maximum not being widened. Each of those has a test of its own now.
The simulator's catalogues are too small to have sorted prefixes.

This design served release 0.1.0. [Overlays](overlays.md) replaced it.

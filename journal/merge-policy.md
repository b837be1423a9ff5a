# The merge policy

## The problem

Every segment is a tax on every search, and every byte that a merge writes is shipped to every replica and pinned there for as
long as the oldest export runs. The policy trades one against the other, while 40 to 80 small segments arrive each second.

## The shape

This part was reasoned, and only the winner was built.

| option | why, or why not |
| --- | --- |
| Levels, one segment each | The fewest segments, but each byte is rewritten several times for each level. Shipping rules it out. |
| Score every candidate set, as Lucene does | Copes with any mix of sizes, but gives no plain measure of being behind, which we need for refusing writes. |
| Fixed tiers by live bytes | Chosen. A listing is rewritten about once a tier, and debt is a count: the parts beyond a merge's worth in each tier. |

It is a pure function of sizes, and merges runs of idempotency keys too. Around it:

- Each tier may run two merges, so a small merge never waits behind a large one.
- No merge retires more than a quarter of the limit on pinned bytes, or [6 GiB](large-merges.md). Otherwise one merge could expire every export.
  The exception is a segment with no live listing, which is always dropped: else it could never go. Under a very low limit the
  segments stayed small, and their number grew with the catalogue. [That rule filled disks](full-disk.md), and has been relaxed.
- A segment is rewritten alone only when deleted listings are over 15% (at first a quarter) of the *whole* index. Half of all updates go to hot
  listings, so young segments lose theirs fast, and a rule for each segment would rewrite them just before their tier did.
- After two idle seconds the segments of up to 4 MiB are merged into one. That also frees the log files in which they lay.

## The width

`WriteTiming`, among the acceptance module's tests, loads 2M listings into one store and then offers 4M reference updates at 60,000
a second, in batches of 500 with keys. Files were in memory. Bytes are records plus merge outputs: what one replica would receive.
Each width ran twice.

| width | bytes an update | segments, mean | updates a second | load at the end, on 32 cores |
| --- | --- | --- | --- | --- |
| 4 | 3,368; 3,059 | 18; 21 | 59,971; 59,984 | 32; 90 |
| 8 | 2,442; 2,485 | 31; 33 | 59,980; 54,367 | 50; 125 |
| 16 | 1,794; 1,961 | 47; 44 | 54,046; 46,473 | 65; 151 |

The machine, an AMD EPYC, was shared and overloaded throughout. Bytes and segments repeat within about 15%; the rates follow the load and
say nothing about the width. No write was refused. Unpaced, width 8 took 98,000 a second at a load of 52 and 53,000 at 126. An update
cost 40 to 51 µs of CPU in all, with making and parsing it.

We expected about 14 segments at width 8: three and a half in each of four tiers. That forgot the merges under way. Their inputs
stay until they end, and at this rate a tier is merging much of the time, so each holds nearer eight. It follows, though we have not tried it, that
faster merges would cut the count as surely as narrower ones, and for no more bytes.

The default stayed at 8, the middle of the trade. Width 4 has about 40% fewer segments for 30% more bytes, and may well be better;
choosing needs the cost of those segments to searches on an aged index, which was not measured here. No width comes near 1,000 bytes
an update. Seven updates in ten change only a price or a stock level and still ship the whole listing, once for each tier.

## After patches

With price and stock changed in place, only about 29 updates in 100 are indexed, and 1,000 bytes an update came within reach. Three
things then compete: bytes shipped, segments per search, and the size of the index with its dead listings, which should be under 530
bytes a listing.

Short real runs could not separate the settings. Three at the same moment (400,000 listings, 20,000 updates a second, 25 s, a load of 200) gave:

| width | bytes an update | segments | pinned MB, mean / most, with a 2 s lease | a search through HTTP, µs of CPU |
| --- | --- | --- | --- | --- |
| 4 | 1,077 | 12 | 58 / 232 | 136 |
| 8 | 1,104 | 22 | 56 / 137 | 163 |
| 16 | 818 | 30 | 45 / 146 | 153 |

One large merge falling inside a run or not decides its bytes. So the bytes come from a model, `experiments/MergeModel.java`: 4M listings,
60,000 updates a second for twenty minutes, the same tiers, and our measured sizes and merge times. Pinned bytes were not modelled; they
should follow the bytes shipped, being what was retired during one lease or export.

| width | dead share allowed | flush, ms | bytes an update | segments | bytes a listing |
| --- | --- | --- | --- | --- | --- |
| 8 | 33% | 25 | 711 | 23 | 658 |
| 8 | 25% | 25 | 758 | 23 | 610 |
| 8 | 20% | 25 | 809 | 23 | 581 |
| 8 | 15% | 25 | 885 | 23 | 556 |
| 8 | 10% | 25 | 1,075 | 23 | 533 |
| 4 | 15% | 20 | 1,240 | 15 | 549 |
| 6 | 15% | 20 | 1,019 | 20 | 551 |
| **8** | **15%** | **20** | **937** | **23** | **553** |
| 16 | 10% | 20 | 967 | 34 | 534 |

A real run of the chosen setting (2M listings, 60,000 a second, 100 s) wrote 971 bytes an update on a standby, and had 25 segments.
With a 5 s lease it pinned 333 MB on average and 1,266 at most. Its files, less what was pinned, came to 648 bytes a listing. That is
well above the model, which leaves out the log's files and merge output that is still being copied; we did not apportion the gap.

The cost to searches was timed apart, in one thread that took turns between views of 1M listings, 500 searches at a time:

| segments, as of width | 15, 4 | 23, 8 | 33, 16 |
| --- | --- | --- | --- |
| µs of CPU a search | 56 | 76 | 93 |

| beside one segment of 400,000, each further one of | 350 listings | 2,800 | 20,000 |
| --- | --- | --- | --- |
| adds, µs a search | 0.5 | 1.0 | 2.0 |

**Width 8 stays, as the narrowest tried that ships under 1,000 bytes.** Width 4 would make searches a quarter cheaper for a third more bytes:
where the network has room it is the better setting. The dead share falls from 25% to 15%. No setting meets both the aim for bytes and
that for size while the full stream runs: a segment is 480 bytes a listing, which leaves room for 9% dead, and holding that means
rewriting ten live listings for each dead one.

A tier that has fallen behind is now merged whole, up to 32 parts, where it used to take several merges of 8. The reasoning is that
this skips a rewrite just when the processors are short. It was not measured by itself.

Not built: small segments are the cheap ones to search, and every tier costs about the same to ship. So wide merges at the bottom and
narrow ones at the top should beat any single width.

## A bulk load

A listing of a first load was merged three times. Since `1e97385`, while the catalogue grows by 30,000 listings a second, a tier waits for 32 parts, and each is
merged once. The rate is ten times the reference mix's new listings. It is measured, so there is no mode for an operator to set and forget.

| 4M listings | merges of each listing | segments when the load ends |
| --- | --- | --- |
| Before | 3 | not recorded |
| After, thirteen loads | 1 | 77 to 129 |

Searches during a load therefore meet a hundred segments, and so do the load's own look-ups, which grow to 12% of its CPU. The merges that were put off run when
it ends, and rewrite the whole index once. We first read that as a fault: with 15 s of warm-up and 40 s measured, a replica received 1,600 bytes an update while the primary wrote
1,030. The large merge had been written mostly before the window and shipped inside it, as far as those two counters can tell. Bytes an update need a longer run.

The end of a load also had a real fault, first seen with twelve replicas. When the threshold fell from 32 parts to 8, over a hundred segments became debt at once, and every
write was refused for about 4 s. Always counting debt from 32 would have let ordinary overload leave searches that many segments. So the load's threshold now holds for
refusals, though not for starting merges, until the debt is down to half its limit (`Arrears`).

## Ten minutes

At `c2455d2`, merge debt was flat at both rates ([benchmarks](runs/first-release-writes.md#ten-minutes)). Flat out, 758 bytes an update were shipped. **At 60,000 a second
it was 1,080**, where the model gave 937 and we had measured 805 over one minute. The likely causes, not apportioned: a minute seldom holds the largest merges, the catalogue grows, and
part of the load's deferred merge falls in the window. All of that merge would be under 60 bytes an update, so the aim of 1,000 is missed without it too. By the model, allowing 20% dead
would save 76 bytes, and add 25 bytes a listing to a size that also misses its aim. We left it.

We had thought the aim for size met, with 530 bytes a listing against OpenSearch's 563. That 563 came from an older way of counting its files. Counted alike, as the newest segments, OpenSearch
has 526 and Tessera 533 when loaded, in 99 segments against 17. Under the stream Tessera has 609 to 636, with its share of the dead.

## By ratio, and narrowing

Fixed tiers of eight are gone. Under the `market` workload a search met 34 to 83 segments, and the executor was about to get several times quicker, which makes
each segment count for more. So we first measured the two taxes (`experiments/SegmentTax.java`): the same 600,000 live listings laid out in six ways, one thread taking turns, thread
CPU time on a busy machine.

| beside one segment, on which a search takes 46 µs | adds, µs a search |
| --- | --- |
| Each segment of 350 listings | 1.0 |
| of 2,800 | 2.3 |
| of 20,000 | 3.3 |
| of 150,000 | 5.1 |
| A fifth of the docs dead | 5.4 |

We had expected the dead to matter more: a fifth of them costs what one large segment does. Twenty segments cost more than the search itself.

`experiments/MergeModel.java` then tried the policies at 4M listings and 60,000 updates a second, with these taxes and with [recipes](shipping-merges.md).

| policy | widths, bottom to top | dead allowed | rewrites of a listing | segments | µs a search for segments | dead | bytes an update |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tiers | 8 | 15% | 6.3 | 23.4 | 69 | 14% | 701 |
| Ratio | 8 to 3 | 15% | 8.0 | 17.8 | 48 | 15% | 818 |
| Ratio | 8 to 3 | 25% | 6.3 | 17.7 | 47 | 20% | 698 |
| Ratio | 8 to 2.5 | 25% | 6.4 | 17.1 | 45 | 20% | 709 |
| Ratio | 8 to 2 | 25% | 7.3 | 16.6 | 43 | 20% | 771 |
| Ratio | 6 to 2 | 30% | 8.3 | 15.3 | 41 | 21% | 843 |
| Ratio | 4 to 3 | 30% | 6.4 | 14.3 | 45 | 23% | 788 |

**We chose 8 to 2.5, with 20% dead allowed.** Searches alone would take 25%, but dead listings also take memory. A narrower bottom has fewer segments and saves
searches little: the segments that it removes are the cheap ones, and its merges are small enough to ride in the log, stored listings and all.

*By ratio* means that a part is merged with the smaller ones once they add up to the width in parts like it. It differs from tiers in three ways:

- A merge whose output would be due at once joins the larger merge, which saves a rewrite.
- There are no boundaries for parts of one size to straddle.
- A segment that sheds its dead takes along those near its size, which are the very listings that replaced them.

Only parts down to a twelfth of the largest join. Taking all of them left three more segments on average, since tiny ones then linger for the half minute of a large merge.

At 40M an earlier form of the model, with lower taxes, gave 24 segments for 7.5 rewrites, where tiers gave 28 for 8.4. The [limit of 6 GiB](large-merges.md) decides the count from there on, and we did not run 400M.

### A heavy stream

A rewrite costs in proportion to the stream, and saves searches the same whatever the stream is. So past 16 MiB of new segments a second the top width and the dead share rise in proportion
(`Strain`). By the model, a width of 8 throughout with 30% dead rewrites a listing 4.6 times. That is for long descriptions, and for a primary at its top rate.

We thought of going the whole way, and merging whenever the tax that some segments have paid equals the price of merging them. That needs the rate of searches on the replicas, and makes the
policy depend on time. It was not built.

### The end of a first load

A load still merged 32 at a time at every size, so it ended with about 90 segments. Thirty of them then stayed for a minute, as the inputs of one merge on one thread. A load's merges now narrow too, from 32 to 8.
By arithmetic that rewrites a listing 1.9 times during a load of 4M, where it was 1.5. Splitting the last merge into four at once was the other way: it frees the inputs as soon, but then merges the whole index again.

### Real runs

One run each of `market` at 4M, for 240 s, on a shared machine at a load of 30 to 160.

| | updates a second | segments when the load ends | segments, mean | dead | bytes written an update |
| --- | --- | --- | --- | --- | --- |
| `3657139` | 24,500 | 99 | 33 | 27% | 2,570 |
| 8 to 3, 15% dead, a load merged 32 at a time | 59,800 | 92 | 24 | 18% | 1,910 |
| **As chosen** | 57,200 | 31 | 25; 21 late in the run, when the machine was quieter | 22% | 1,710 |

The model says 17. It takes a merge for 6 µs a listing, and here merges took about twice that, so their inputs stayed twice as long. Quicker merges are what would now cut both the segments and the dead. We could not time what the narrower merges cost a first load.

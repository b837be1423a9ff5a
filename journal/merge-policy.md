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
- No merge retires more than a quarter of the limit on pinned bytes, or 5 GiB. Otherwise one merge could expire every export.
  The exception is a segment with no live listing, which is always dropped: else it could never go. Under a very low limit the
  segments stay small, and their number grows with the catalogue.
- A segment is rewritten alone only when deleted listings are over a quarter of the *whole* index. Half of all updates go to hot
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

The default stays at 8, the middle of the trade. Width 4 has about 40% fewer segments for 30% more bytes, and may well be better;
choosing needs the cost of those segments to searches on an aged index, which was not measured here. No width comes near 1,000 bytes
an update. Seven updates in ten change only a price or a stock level and still ship the whole listing, once for each tier.

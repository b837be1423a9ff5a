# Scoring a window without strings

## The problem

Scoring took 17 to 24% of a shop's searches, or about 2 µs a candidate. Two thirds of that made strings of its headline, folded them and looked them up. Most of the rest fetched and verified the whole stored listing.
The sets and the method are those of [near matches](near-matches.md#how-it-was-measured).

## The options

| option | outcome |
| --- | --- |
| A column of token hashes in each segment | Reasoned: a new format, work for the primary, and bytes in every merge, for listings of which most are never scored. With 32 bits, one search in a million would score a wrong word. |
| Skip candidates whose bound cannot reach the page | Reasoned: 135 of 210 points come from the text, so the bound rules out next to nothing. |
| **Tokens as their own bytes, packed in longs** | Ships. It is exact, and most tokens take one long. Plain ASCII is split without a string, and all else goes through `Tokens`. |
| **Keep those for the node** | Ships: a ring off the heap, within 1/32 of the heap's size and an eighth more for its table. |

The ring has no lock. Comparing positions would not do, since a writer that stalls for a whole turn spoils newer entries. So each entry has a checksum of 64 bits over its listing's identity and its tokens.

## Results

| share of the engine's CPU that goes to headlines | before | after `e5840941` |
| --- | --- | --- |
| A | 21.5% | 8.9% |
| C, where near matches also became cheaper | 24.3% | 14.1% |

- Over half of what is left is for listings that the ring lacks.
- Without the ring a page of A took 842 µs, and with it 645, in one run. But searches without words differed by 20% too, so **the ring's own gain may be as little as 4%**. It also spares reads of listings that are on the disk, which we did not measure.
- Sorting the window as numbers, with no map of scores (`ff30f36b`), took C from 836 to 807 µs. On B it was within the noise.

# What a search costs one partition of 20M listings

## The problem

With 400M listings in 20 partitions, every node of a row sees all 12,500 searches a second. On the machines of that run a search took 520 µs, and about 350 were to be had.
That trial had two partitions, so each counted further than one of twenty does.

## How it was measured

A real store held every 20th product of the 400M `market` catalogue, with merges capped at 2 GiB as on a small disk: 8 large segments, 9 small ones, and 2% dead.
[`RecordedStream`](../experiments/RecordedStream.java) played it a tape of 3,000 updates a second, and put to it the first round of each search. The generator was patched to draw only that partition's products, which is not committed.
Two builds ran at once, two threads each, on four cores of a crowded Zen 5 guest. Times are thread CPU for 100,000 searches after 150,000. Two processes of one build differ by about 3%, and runs minutes apart by 20%.

| before | searches | time | mean µs | p99 |
| --- | --- | --- | --- | --- |
| Words, with any filters, facets or sort | 69% | 47% | 175 | 730 to 1,700 |
| Typing | 16% | 37% | 597 | 4,600 |
| A category's or a shop's page | 13% | 11% | 205 | 780 to 1,500 |
| Exact counts | 2% | 6% | 811 | 14,500 |
| All | | | 257 | 2,350 |

The real machines' profile had the same shape. The nine small segments cost 11%, as hiding them showed.

## The roofline

We counted what the sorted lists are asked to do. A keyword search decodes 6,700 members, probes 6,900 times and loads 1,700 lines ahead. At 0.2 ns, 0.8 ns and 2 to 9 ns, with 40 dependent misses of 250 ns, that is about 25 µs. It took 127.

A keystroke decodes 32,000 members, which alone would take 25 µs. But it does so in **640 visits to lists, of which 64% give fewer than 16 docs and 21% none**, at about 250 ns each. We had taken typing's cost at this size to go by postings.

## What each change gave

Gains of a few percent are below the noise between processes. So each is the change in its code's share of the profile, as a part of the whole search.

| change | alone |
| --- | --- |
| **Settle a probe's finds after the loop, and probe a copy on the heap** (`BucketCopy`) | Probing 14.8% to 12.9% |
| Read a union in larger batches when a second union tests it, and load only the lines that a few probes need | With the next row, typing 587 to 549 µs and its p99 4,800 to 3,800 |
| **Stop reading near matches at the rank of a full page.** Each segment had been read until it alone filled the page. | 5.5% to 3.7%, some of it from the row above |
| One loop for all of a list's windows, with no branch at their ends; a vector compare to find a place in a bucket | Decoding 7.1% to 5.5% |
| **The words' shares guide what a partition assumes** (below) | Typing 3% |
| Test the sort value before the filters, once the page is full | 4.2% to 3.1% |
| Load the hits' ids together; the same for sampled facet values | 0.9% to 0.5%; 2.0% to 1.4% |

Together, with 256-bit vectors, the mix went from 287 to 251 µs and its p99 from 2,700 to 2,080. Typing went from 667 to 551, and its p99 from 5,300 to 3,700.
The whole answers of 62,000 searches, with that store as the only index, had the same checksum before and after all the changes of this entry.

### The probe

[An earlier trial](common-words.md) found that an array was no quicker than off-heap memory, and our first copy gained nothing either. The loop also worked out which lane had matched, in a branch that is seldom taken.
That made all of it slow. Nanoseconds a probe, in the cache, with 512-bit vectors (and 256-bit):

| | off the heap | in an array |
| --- | --- | --- |
| Finds settled in the loop | about 2.7, from the profile | 2.3 (1.7) |
| Settled afterwards | 1.5 (1.7) | 1.2 (2.1) |
| And long buckets marked beforehand | | **0.9 (1.1)** |
| Four docs against one run of members | 1.2 (0.8) | |

The last row holds only for sorted batches and lists of like length, so it was not built.

### What a partition assumes

Typos count if fewer than ten listings match in all. A partition that found none or one assumed so, and searched for typos, which is dearest for common words. Yet those are the words whose matches the others probably have.
It now also works out how many matches independent words would give, and believes that unless its own count is far too low for it.
In `GatherRounds`, with 2M listings in 16 partitions and 12,000 keystrokes, every answer equalled one index's:

| the estimate is multiplied, for a count of 0 and of 1, by | second round | third | a partition's time, as a share of one index's |
| --- | --- | --- | --- |
| 0, as before | 21.0% | 0 | 39.6% |
| **1** | 16.7% | 0.5% | 38.3% |
| 1.5 and 4 | 17.0% | 0.6% | 38.0% |
| 2 and 12 | 18.2% | 0.6% | 38.4% |

## Spending memory

A node of that run used 14 of its 25 GB, and its large segments last for hours. So two ideas that [had lost](young-segments.md) on short-lived segments were tried again, on keystrokes alone.

| | typing, µs | further memory | |
| --- | --- | --- | --- |
| **160 bytes a listing for merged starts, in place of 48** | 545 to 497 after 144,000 keystrokes, with 2.7% still spent on merging | 0.7 GB | Kept, while a quarter of the index memory is unused |
| Each word's typos merged too | 488 to 490 after 225,000, with 7% still spent on merging | 2.1 GB | Lost. It is the commit "Merge the lists of words' typos while memory is plentiful". |

We had expected the second to halve the reading of near matches, by sparing most visits. Net of its merging it spared about 7% of typing, or under 3% of the mix.

Writing the merged list was 45% of a merge, because it went a member and a bit at a time. A long at a time, it is 34%. Segments' own lists are written by the same code.

A partition's node reads a little behind its newest patches, so it asked of each doc whether its price had changed since: 1.9% of the real machines' profile. It now asks first for the whole batch. The tape always reads the newest snapshot, so that gain is not measured.

## What else lost

| idea | outcome |
| --- | --- |
| Read less far past the expected last match: 0.7 deviations in place of 2 | 31.1% to 31.5% of the profile. The further rounds took it back. Not committed. |
| Load the columns of an exact count ahead | No gain that we could tell. It came with "Overlap the cache misses of hits' ids and facets' values", and is removed. A whole count of a common word still takes up to 60 ms. |

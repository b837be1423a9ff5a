# The cache of matches in a large partition

## The problem

[The cache](matching-speed.md) was made at 4M listings, where it gained little. At 16M the caches are worth 1.75 times. So a node that has lost them is overloaded, and we checked this one against what a large partition needs.

| need | before | now |
| --- | --- | --- |
| Exact, with nothing to invalidate | Yes | Yes |
| Off the heap, and in the memory budget | Yes | Yes |
| Large enough | At most 512 MiB | Up to 72 bytes a listing, a sixteenth of the heap's size, and 4 GiB |
| A flood of new queries cannot empty it | No | Yes |
| Warm after a merge | In part | The same |

## Floods

It was one ring, in which an entry that is used when it is old is written again. A flood turns the ring so fast that only the hottest texts come again in time.
Now a key's entries go into one ring at first sight, and into a second when it comes again, as in S3-FIFO. The first ring's slots outlast their entries, and so tell for nothing that a key has been seen.

These are from a model with entries of one size, on a real shop's searches.

| room, in texts | known in searches 40,000 to 60,000 | 260,000 to 360,000 | in the 5,000 after a flood of 500,000 |
| --- | --- | --- | --- |
| One ring of 64,000 | 59% | 67% | 24% |
| **32,000 and 32,000** | 59% | 70% | 67% |
| 13,000 and 51,000 | 55% | 68% | |
| One ring of 500,000 | 59% | 74% | |

We expected the usual small first ring to win. But many texts come just twice, and only a large one has them then. In the engine at 16M the two designs were level over 80,000 searches, at 645 and 643 µs.

A flood that sends each query twice still turns the second ring, at half the rate. Only a limit for each key would stop that.

## What is still missing

- **Warming after a merge** replays at most 16,384 recent searches, against the new segment alone. That segment may decide on typos and given-up words otherwise than the catalogue does, and then warms the wrong entry.
- An index that has doubled gets an empty cache.
- A writer that finds the ring locked drops its entry. With 32 threads that may be often, and it was not measured.

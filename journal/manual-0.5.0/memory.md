# Memory

A node has a heap, and one budget for all that the index takes outside it: `--index-memory`. By default that is about 7/8 of what the heap
leaves of the machine's memory, or the container's. The rest is for the JVM, and for the page cache of the log and of merges.
[Sizing](sizing.md) says how much to give.

## What takes the memory

`tessera_index_memory_use_bytes{use}` and `/v1/storage` give each use. When memory is short, the later rows give way to the earlier.

| `use` | is | when memory is short |
| --- | --- | --- |
| `journals` | Deletes and patches, until a merge folds them in | They take what they need. |
| `merges` | The primary's scratch space | The same. |
| `tables` | What searches derive from segments, and the words for typos | Past 1/16 of the budget, segments get no more. The words have [their own limit](matching.md). |
| `segments` | The [verified copies](formats/segment.md#damage) of what is searched: lists, terms, columns and ids | Large ones are unloaded, one at a time. |
| `block_cache` | The blocks in use of segments that are not loaded | It gets what is left, and at least 1/64. |
| `old_snapshots` | Copies and journals that only old snapshots use, and merges' outputs that await their record | Copies past 1/32 are unloaded, the oldest first. |
| `listing_cache` | The stored listings in use, of those that are on the disk | It gets what is left, and at least 1/64. |
| `listings` | The stored listings that are read through the page cache | They are the first to stay on the disk, a segment at a time. |

Memory is counted when it is reserved, so the process may hold somewhat less. With a budget of under a few GiB the least shares add up, and it may hold a tenth more. The caches of matches and counts, and old snapshots' own objects, are
[on the heap](limits.md#memory).

## When the index does not fit

Answers are the same with any budget, and every byte that is served has been checked.

| the budget holds | a search |
| --- | --- |
| Everything | Never waits for the disk. |
| All but the stored listings | Finds its hits in memory. Those that are not cached are then read together by another thread, while the socket's thread goes on to other shoppers. |
| Less than that | Runs on a thread that may wait for blocks. `tessera_unloaded_segments` is above 0. |

- On Linux these reads bypass the page cache, so a node keeps to its budget however much memory is free. Elsewhere they go through it, and
  listings are not cached apart.
- A search with `highlight`, `explain` or [relevance](ranking.md) needs the listings' text, so with listings on the disk all of it runs on such a thread.
- Up to 512 reads wait for those threads. Any more are refused as `overloaded`.
- Exports and merges read the files in order, through the page cache.
- A segment that was unloaded stays so until it is merged, or the node restarts.
- Segments under 16 MiB always count as being in memory.

## Adding a field

Each segment is [indexed again](schema.md) beside its present edition. A node loads the new edition ahead if it has room, and then the change costs searches
nothing. If it has none, it uses the block cache for as long as it takes to load the new editions in place of the old.

## What it costs

The engine alone, with 40M `market` listings in 23 GiB, and no writes. The disk was virtual, and the machine had three to six times as many runnable threads as
cores, so only CPU time is given. Each pair of runs was made one after the other.

    bin/tessera-bench aged --listings 40000000 --keep --threads 8 --index-memory-mib 11530

| `--index-memory` | µs of CPU a search | with everything in memory | searches for each core, against that |
| --- | --- | --- | --- |
| Half of the index | 519, of which 18% is reading the disk | 472 | 80 to 90% |
| A third | 2,570, of which half is reading the disk | 633 | 25% |

**A small replica under writes does far worse.** These are of 6M listings, a fifth of them deleted, in about 4 GiB: over HTTP, flat out on 3 shared cores beside 60,000 updates a
second, in single runs. No checked answer was wrong.

    bin/tessera-bench capacity --listings 6000000 --phases flat --replica-cores 3 --replica-option=--index-memory=3000MiB

| `--index-memory` | what was on the disk | searches/s | against everything in memory |
| --- | --- | --- | --- |
| Ample | Nothing | 6,800 | |
| 3,000 MiB | Stored listings | 3,440 | 51% |
| 1,900 MiB, about half | Those, and nearly half of the searched parts | 620 | 9% |

At that size, journals and old snapshots take over a third of the smaller budget, and merges replace the large segments every minute or two, after which their blocks are cold. So give a replica at least
[what should stay in memory](sizing.md#a-replicas-memory), and a GiB more. No large catalogue has been measured with both writes and short memory.

Latency with short memory has not been measured on a quiet machine. With segments unloaded, a search waits for the disk many times in a row, so do not expect a p99 of 20 ms.
These runs limited only the budget, and the page cache had room for the log and for merges. Use [`short-memory.sh`](../../experiments/short-memory.sh) for machines
whose memory really is short.

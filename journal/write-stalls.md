# Where writes stall, and what did not speed them up

## The problem

In ten-minute runs at `c3958fa`, on 8-core machines, a write took up to 2.4 s to become searchable, and acknowledgements had a p99 of 54 to 130 ms. The first load was 1.3 times that of 0.1.0,
against an aim of 2. Nobody had measured why.

## Method

The JDK's flight recorder can time chosen methods, so the product needed no probe. `experiments/stalls.jfc` records every file call, pause of the collector and step of a flush or a commit that
takes over 20 ms, and `experiments/Stalls.java` sums them. Do not trace a method of a record class: when the recording ended, JDK 25 broke the class, and the node stopped with a `NoSuchFieldError`.

Times are from an otherwise idle 32-core AMD EPYC with 6 cores for the primary, unless they say "crowded": that is a like machine at a load of 20 to 50. Shares of CPU are from async-profiler on the crowded one.

## What stalls

Two causes had been removed before we could record them: a large merge's late patches were applied on the loop, and closing a large segment held the lock on the address space. So we cannot say what made
the 2.4 s. This is what was left, in three runs of 70 s at 4M listings, which take in the merge of the whole index after the load.

| step over 20 ms | longest, ms | holds up |
| --- | --- | --- |
| The log's sync, while a large file is freed | 31 to 61 | Acknowledgements |
| Gathering the patches that reached a merge while it was copied | 51 to 68 | Only that merge |
| Applying them on the primary | 40 to 47 | Only that merge |
| Logging the record that carries them | up to 20 | Acknowledgements |
| Applying them on a replica | 35 to 51 | Freshness |
| Closing a large file | 94 to 129 | Nothing but the sync above |

We had suspected the collector, and the log's sync behind a merge's dirty pages. The collector had no pause over 20 ms. In a bare test, a 300 KB write and sync took 1 ms, and at most 5 beside a file that was
written flat out and synced every 8 MiB. Syncing that every 2 MiB gave nothing. Freeing 1.2 GB at once made it 16 and 32 ms, and cutting the file 16 MiB at a time 4 and 8.

**The late patches are the one stall that grows with the catalogue.** They number what arrives while the file is copied. By these figures they cost about 100 ms for each 2 GB of a merge, so 300 ms at the
limit of 6 GiB, and more behind a slow link. Under `sale` on the crowded machine, the longest such record held the loop for 290 ms. The cure is to ship them ahead, as a second file or as records of their own. Either
changes what a checkpoint must hold, and it was not built.

**Fresh memory can be very slow.** The crowded machine hands free pages back to its host, and the first write to a huge page there took 5.5 ms. A segment's first patches touch about three such pages, on the loop.
Just after a load, with 60 segments that had no patches yet, single commits took 240 to 290 ms. We infer that this is why. The idle machine keeps its memory, and had no such commit.

### Over ten minutes

The short runs flattered us. In [ten-minute runs](runs/performance-0.2.0.md#ten-minutes-of-writes), with two more clusters on the machine and a busy host, the p99 was three times as long.

| steps over 20 ms on the primary | round 2: count, sum in s, longest in ms | round 3 |
| --- | --- | --- |
| The log's sync | 257, 10.2, 170 | 335, 13.2, 231 |
| Closing files | 377, 18.5, 1,056 | 553, 27.0, 1,158 |
| Building a flush's segment | 245, 6.7, 56 | 178, 4.4, 49 |
| A flush's look-ups | 137, 3.5, 53 | 90, 2.3, 58 |

The replica, on the same disk, had the same slow syncs. They alone cover 2% of the time, so they decide a p99. In the short runs the slowest fell while files were being closed. Large files now shrink
gradually before they are closed, but that came after these runs and is not in their figures.

In round 1 the host withheld over a quarter of the time that the cores asked for. A look-up took 3.9 s, a merge's read 1 s, and a tick of the replica's loop 1.8 s. The run of `long` beside it had its files in memory and
ended without a result, so the machine may also have been short of memory. We did not keep its log.

## What was tried

Each row is three runs, in turn with the build before, and with a second cluster busy on the same machine. In the first run of each "before" the machine was slow throughout.

| trial | figure | before | after | kept |
| --- | --- | --- | --- | --- |
| Merge threads at `nice` 10, so that flushes go first | First load, thousands a second | 59, 98, 117 | 104, 116, 113 | no |
| | Top rate | 119, 179, 179 | 173, 199, 193 | |
| | Segments at the top rate | 42, 39, 37 | 42, 42, 45 | |
| That, and a load's merges never narrow, so each listing is merged once | First load | 58, 99, 116 | 103, 105, 105 | no |
| | Segments when it ends | 82, 49, 46 | 110, 112, 104 | |
| Six compiler threads for three | First load of 2M | 58, 98, 114 | 107, 115, 117 | no |
| A flush every 15 ms for 20, in the same runs | Acknowledgement p50, ms | 35, 28, 27 | 24, 22, 23 | no |
| | Its p99 | 73, 48, 54 | 49, 63, 50 | |
| | The primary's cores | 2.7, 2.2, 2.1 | 2.4, 2.4, 2.3 | |

We expected 15% of a load from the priority, since a load leaves most of a core idle, and 9% from merging once. Neither showed. Twice the segments means twice the look-ups for each new id, which probably
takes back what the merges saved. The priority may give 8% of the top rate, but it pays with segments, and on a shared machine it would starve merges. A shorter interval moves the median and not the tail.

## Why the first load stays where it is

| of the primary's CPU, loading 2M listings | share |
| --- | --- |
| Building segments, and looking up ids | 24% |
| Merging | 23% |
| The JIT, with threads that the profiler could not name | 18% |
| Parsing and analysing | 15% |
| HTTP | 7% |
| The loop: logging and applying | 6% |
| Shipping | 5% |

No method has 2% to itself. With no merges and no compiler at all, a load would be 1.7 times as fast. So twice the rate needs another design, in which a load is not searchable as it is acknowledged.

## Single-listing requests

A request costs the primary about 65 µs when it is warm, and six cores then take 80,000 to 87,000 a second. HTTP is 40% of that, mostly in the kernel, and no other part has 18%. **A cold primary
takes only 10,000 to 50,000 a second for its first 20 s**, while the compiler and the rehearsal of searches compete with it for the cores. We took that backlog for the only reason that short runs missed the rate.
But over ten minutes, on the busy host, the primary never made it up.

Ten minutes leave 36M keys in dozens of runs, and each new key is a cache miss in every run's filter. A flush now goes through its keys one run at a time, so that the misses can overlap. That was not timed by itself.

## A rehearsal in the way

The top rate once fell from about 190,000 a second to 100,000 between two builds. In a profile, a fifth of the primary's CPU was searches that nobody had sent, and over a quarter the compiler. Every node
[rehearses](warm-up.md) for up to 20 s after a first load, the primary too, and that covered the 10 s that we measured. Give a top rate 30 s of warm-up.

## A change of rank

Moving a listing with the terms that it has would spare the primary one analysis. All analysis of patched listings, changes of text included, is 1.6% of its CPU at 60,000 updates a second. The segment would
still be built, shipped and merged, so **a replica would save nothing**. It was not built.

Only leaving the listing in place would spare a replica, and [searches would pay for that](overlays.md#a-change-of-rank-still-re-indexes). The most that it could save is small too. Replay takes 0.43 to 0.50 of a core, which is 11 to 12% of a
replica of four. Writing, loading and freeing segments is under half of it, and changes of rank are two fifths of those: 2% of the replica.

| of a replica's replay, less the JIT | share |
| --- | --- |
| Copying merges: following recipes, writing, checking and loading | 24% |
| Network threads | 21% |
| Applying commits | 12% |
| Logging, and the rest of the loop | 19% |
| Checkpoints | 7% |
| Freeing files | 6% |

Searches keep 65 to 72% of their idle rate, and replay explains only 11 or 12 of the points that are lost. The rest must be in the searches themselves. They meet more segments and dead listings, and colder caches; we did not apportion that.

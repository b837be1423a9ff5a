# Profiling the write path

## The problem

The aims are 160,000 updates a second on six cores, and at 60,000 a second an acknowledgement within 50 ms at p99. One store took
about 98,000 on many more cores than six, and a cluster's first load ran at about 50,000 listings a second.

## Method

A primary and two standbys as real processes, with files in memory, a throwaway HTTP driver, and async-profiler. The 32-core AMD EPYC
was mostly at a load of 100 to 200 from other work. So the measure was CPU time an update, by thread, and compared builds ran at the
same moment. These figures guided the work; the [benchmarks](manual-0.5.0/benchmarks.md) are the ones to quote.

| µs an update, reference mix, 1M listings | merge | flush | parse | network, copying | loop | JIT | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| At the start, offered 60,000 a second | 21.6 | 14.1 | 2.7 | 5.6 | 1.9 | 4.6 | 54.5 |
| At the end, flat out | 7.2 | 6.5 | 3.0 | 1.6 | 0.7 | 0.5 | 20.4 |

Most of that gain is from changing price and stock in place, which stopped 66 updates in 100 from being indexed and merged at all. The
machine was also quieter for the second row.

## What the profile showed, in order

**The flush's serial step.** Only one flush resolves at a time, and over half of that job was finding ids: each was hashed again for
each of 30 segments, and each hit was a chain of four cache misses. `IdFinder` hashes once, goes segment by segment, and overlaps
the misses. That took the look-ups from 10.2% of the primary's CPU to 6.8%, less than we had hoped, so they also became jobs that run side by side
before the serial one.

**A heap that shrank.** Of two runs side by side, one had 276 collections and marking cycles and the other under 60. G1 had shrunk its heap to 260 MB,
and with that heap's 2 MiB regions a log record is a humongous object, which started a marking cycle, which shrank the heap
again. The heap now never shrinks and regions are 8 MiB. We did not see it again. On a quiet machine a pause is 3 to 4 ms, about once a second.

**A loop that never stayed compiled.** Gathering values for sorted prefixes was up to 17% of the primary's CPU. We took that for
cache misses, and made both sort directions share one gather. It was still 300 ns a value in a flush of 2,000 listings, which fits in the cache.
The JIT's log gave the cause: the method had been compiled and thrown away 94 times in 20 s, each time for a failed `profile_predicate`. The
loop had a branch for listings that lack the field, and the driver's probe was one such listing. Between compilations every merge thread
ran profiling code. With the branch moved out of the loop the recompiling stopped, and a first load fell from 74.5 to 63.0 µs a listing. No
single-threaded timing had shown it.

**Queues bounded in bytes.** 64 MiB of short patches is seconds of work, and the store's limits refused a batch only after it had been
parsed. The first fix refused at the door whenever the oldest unanswered batch had waited 250 ms. That oscillated: each time the backlog
cleared, 250 ms of the whole flood came in. Offered 500,000 a second, a primary that could take 216,000 took 126,000, and acknowledged at a median of 441 ms.
`Backlog` now goes on to admit only what it has answered in the last 250 ms. Offered 400,000 on a busier machine, it took
117,000 where it could take 120,000. The median acknowledgement was 257 ms, and a refusal's 4 ms. The p99 was 1.25 s, which we put down to the first burst, since that is still let in whole.

## What was not worth it

- **Copies and checksums.** A record is copied several times between the log, the codec and the socket, and we expected that to matter. Once patches
  had cut the bytes, all network and copying threads came to 1.6 µs an update, and CRC32C was never much above 1% of the primary. Left alone.
- **Allocation** was 15 KB an update, but no site had more than 6% of it, and the collector takes 2% of the CPU.
- **A lower priority for merges** was not tried: on a machine so busy it could not have been judged.

## After the first round

On a machine at a load of about 20. The primary was held to six cores, except in the first row and the last. The flash sale and the two after it were the driver's
own imitations of the benchmark's, and ran for 6 to 12 s each.

| traffic | a second | ack p50 / p99, ms | primary, µs each |
| --- | --- | --- | --- |
| Reference mix, 2M listings, 100 s | 60,000 | 22 / 40 | 30.5 |
| Reference mix, flat out, 1M listings, 15 s | 202,000 | 111 / 180 | 20.4 |
| Single listings with keys, 4,000 connections, 60,000 offered | 51,000 | behind | 70.6 |
| Flash sale | 60,000 | 17 / 28 | 12.5 |
| New listings and deletes | 60,000 | 28 / 52 | 40.0 |
| Descriptions of 1 KB | 60,000 | 34 / 132 | 52.3 |
| First load of 2M, from a cold JVM | 99,000 | | 55.4 |

In the first row a write was searchable on a standby in 42 ms at p99 and 62 at worst, and a standby used 0.3 of a core.

**The first load misses its aim of about 220,000 a second by half or more.** Six cores allow 27 µs a listing. It takes 10 to parse, analyse and
compress, 13 to look up and flush, 18 in two or three merges, 6 to log and ship, and 4 in the JIT. No one function is much of any of these.
The way on is to write each listing fewer times, with far larger flushes and deferred merges while loading, which would cost freshness.

**Single-listing requests did not at first hold 60,000 a second.** They reached 51,000, 47,000 with 6,000 connections, and 34,000 from the benchmark's
driver on a busier machine. Each costs about 70 µs: 30 in the HTTP threads, 18 of those in the kernel, and 8 on the loop. Yet the primary used
only 2.5 to 3.6 cores, and every connection was busy. Our guess, not tested, is that the requests then move as one convoy, so that
reading, flushing, answering and the driver take turns where they should overlap. Capping the requests in a flush would be the first thing to try.

## Where a single-listing request waits

The driver keeps at most 6,000 requests in flight, so 60,000 a second needs each to take under 100 ms, the driver's own share included.
A throwaway probe timed every flush and one request in about 60. These are means over 5 s of
`tessera-bench run --updates 60000 --batch 1 --listings 300000`, one run each, with the driver at its bound and the machine at a load of 20 to 30.

| ms | before | after |
| --- | --- | --- |
| From an HTTP thread to the loop | 8.5 | 1.7 |
| To a parser and back | 8.9 | 2.8 |
| The request's own flush, of 1,800 to 2,000 requests | 34.3 | 26.5 |
| - look-ups, with the way back to the loop | 7.9 | 7.9 |
| - resolving | 8.5 | 7.8 |
| - from there back to the loop | 5.9 | 1.0 |
| - building, with the way back | 10.0 | 6.7 |
| - logging | 1.9 | 2.0 |
| From the log to the commit | 12.6 | 8.0 |
| Waiting for the flush before, and for the answer's turn on the loop (by subtraction) | 25.5 | 20.8 |
| The rest, mostly the answer's wait for its HTTP thread (by subtraction) | 3.6 | 6.0 |
| In the server | 93.4 | 65.9 |

No stage was slow. But each return to the loop took 6 to 9 ms, though the loop was idle much of the time, and a request waits for about ten of them, its
own and those of two flushes. So the guess of a convoy was partly right, and the size of a flush was not what had to change. Two things did:

- **The loop's queue** was a `ScheduledThreadPoolExecutor`, a heap under one lock, shared with six HTTP threads and six parsers. It is now a
  `LinkedTransferQueue`, and a timer thread posts to it. A timer that is due now runs behind the tasks that were queued before it was posted.
- **Keys** are looked up in jobs beside the ids. In a profile that is half as much work as all that remains in the serial step.

They were measured together, so we do not know each one's share. Without the probe, in alternating runs of 15 s after 15 s of warm-up, at a load of 30 to 47:

| | a second | ack p99, ms | primary cores |
| --- | --- | --- | --- |
| Before | 45,600 and 51,200 | seconds behind | 3.8 |
| After | 59,800 and 60,100 | 144 and 119 | 4.5 |

**The margin is thin, and the p99 misses its aim of 50 ms.** Working off a backlog, the primary took 72,000 a second. At a load of 50 to 60, two runs took 56,400
and 60,100 and never made up the seconds that they had lost at the start. Batches of 100, flat out, ran side by side on the two halves
of the machine and then swapped: 274,000 and 205,000 before, 306,000 and 170,000 after. The half mattered more than the build, so a small difference would not have shown.

Not tried: capping the requests in a flush, answering a commit's waiters in one task, and parsing short batches without a hop. By the table the last can save
3 ms at most. The flush, and the wait for the one before, are now most of the time.

## The first load, again

Two changes followed from the profile above. `1e97385` writes each listing fewer times: a large flush makes segments of 2 MiB, and while the catalogue
grows fast [only the widest merges run](merge-policy.md#a-bulk-load). `9166b0a` made analysis, flushes and merges cheaper. Against them, nodes came to copy and verify every
segment, and segments gained indexes for prefixes, numbers and facets. Together they left the load where it was, at about 110,000 a second.

We then guessed that the load waited, on the flush's serial steps or on the driver's 32,000 listings in flight. A probe timed each flush, and
eight loads of 4M ran in pairs on an otherwise idle machine, one run each. The primary had six cores. Stages are means over 5 s in mid-load.

| variant | load, s | lines a flush | look up, resolve, build, log, ms | cores in use |
| --- | --- | --- | --- | --- |
| As it is, on disk | 36.3 | 13,700 | 20, 7, 73, 9 | 4.8 |
| As it is, files in memory | 38.2 | 15,300 | 16, 7, 88, 12 | 4.8 |
| 96,000 in flight and no shedding, on disk | 42.1 | 17,000 | 21, 9, 109, 13 | 5.2 |
| The same in memory, as are those below | 41.4 | 17,000 | 22, 10, 109, 15 | 5.0 |
| and the heap touched beforehand | 35.9 | 17,000 | 19, 7, 99, 13 | 5.2 |
| and flushes twice as large, in segments of 3 MB | 35.8 | 33,000 | 32, 17, 182, 23 | 5.2 |
| and segments of 1.3 MB, so more builders | 35.7 | 17,000 | 28, 10, 82, 16 | 5.4 |
| and the parallel collector | 33.6 | 17,000 | 18, 7, 92, 12 | 5.0 |

**The guess was wrong.** The disk does not matter, nor does the queue, and more builders used more of the cores for no more listings. (The host
took time from the second pair.) The load costs 45 µs of CPU a listing, and five times OpenSearch's rate would allow 26. With no idle time at all it would reach 133,000 a second.

| share of the primary's CPU | first 10 s | next 10 s | last 10 s |
| --- | --- | --- | --- |
| Parsing, analysing, compressing | 17% | 33% | 22% |
| Looking up ids and building segments | 18% | 25% | 35% |
| Merging | 5% | 21% | 27% |
| The JIT's optimising compiler | 32% | 7% | 4% |

That is a load of 3M on a crowded machine. No function has 4% to itself. Look-ups grow to 12%, since each id is sought in a hundred segments.

`experiments/LoadCost.java` does the same work on one warm thread, with no log or network, and takes each step's best round:

| µs a listing, with flushed segments of | parse | analyse | look up | build | merge to 128,000 | all |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 1.9 | 2.2 | 0.9 | 4.2 | 5.5 | 14.6 |
| 4,000 | 2.0 | 2.3 | 0.4 | 4.8 | 4.5 | 13.9 |
| 8,000 | 2.1 | 2.2 | 0.2 | 4.9 | 4.3 | 13.7 |

So larger segments have nothing more to give. A branch-free comparison in the heap of sorted prefixes, the hottest loop of a merge, gave 4.39 against 4.45 and was dropped.
A server in mid-load takes 37 µs for those 14. Some of that is the log, the network, colder caches and more segments to look in. We suspect that the rest is virtual cores that
share a physical one, but the machine does not show its topology.

What is left would change the product: acknowledging listings before they are indexed, which the log's design rules out, or putting off all merges until the load has
ended, which would only move the cost out of the measurement. We did neither, and the aim is missed by half.

## The flush's serial step, again

Flat out, the primary leaves more than one core of six idle. We guessed that two builders a flush were too few, and tried smaller segments: 2M listings, 30 s, three
clusters at once on one disk, each setting on each set of cores. Sharing the machine so slowed them all.

| most bytes for a builder | updates a second, thousands | per CPU-second |
| --- | --- | --- |
| **2 MiB** | 151, 163, 166 | 38.8, 44.5, 41.0 |
| 1 MiB | 143, 155, 167 | 37.2, 41.0, 41.4 |
| 700 KiB | 150, 161, 174 | 37.3, 41.9, 40.9 |

No gain. But the probe showed that resolving took 21 to 31 ms of a flush of about 80, as long as building. In a profile, 28% of it was deciding whether a patch fits
in place, which misses the cache on the value and on its journal, and 20% was gathering deletes and patches for the record. Neither depends on the order of lines. The first now
runs with the look-ups and the second beside the builders. Taking parsing as the yardstick, resolving fell from 0.60 of it to 0.34, in one profile each. The rate did not show it: ten minutes gave
224,000 a second before, beside one other cluster, and 220,000 after, beside two. The primary's cores in use rose from 4.8 to 5.1. We have no like-for-like pair.

## Overload with two standbys

A commit needs only the faster standby. Flat out on separate machines, the other missed a merge's copy, had nothing to spare for catching up, and fell over 30 s behind.
Since `5ce75d3`, writes are shed for a standby that works steadily and is nearly keeping up, for at most half of the time. On one machine at `34aa2a7`,
offered 480,000 a second, the worse of two standbys had every accepted write within 388 ms. The primary took 168,000 a second there, where flat out with one standby it took 224,000.
We did not apportion that between reading the refused requests, the second standby, and the merges left over from the load.

The work goes on, for the market workload, in [the primary's cost of an update](primary-cpu.md).

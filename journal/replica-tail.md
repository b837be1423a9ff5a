# What a replica does beside its searches

## The problem

A replica of 0.5.0 never held a p99 of 20 ms at 70% of its flat-out rate. And once [the engine](page-executor.md) is quicker, all else that a replica does is half of its CPU.

## How it was measured

One standby on four cores held 4M listings of a real shop's workload under up to 60,000 updates a second. The primary and the driver shared four others. The driver printed each second's latencies beside each thread's time,
and async-profiler sampled the replica. It checked answers against the primary's throughout, and none was wrong.

The machine was an Intel guest at a load of 20 to 70 on 32 cores, and its host took a third of its time. The same search cost 850 or 1,200 µs, minutes apart. **So trust shares of a profile and counts, and no latency.**

## Where the time went

Flat out for 45 s through a large merge, at 3,840 searches a second, before any of this:

| | % of the replica | the floor |
| --- | --- | --- |
| The engine | 70.5 | |
| Parsing JSON, and the search from it | 4.7 | About 1, if its code were in the cache. It runs once between two searches, which evict it. |
| Sending the answer | 3.7 | The same. Nine tenths is one `write`, which over loopback also receives the packet and wakes the client. |
| The rest of HTTP | 4.9 | |
| Rebuilding, writing, loading and warming merges' files | 5.6 | 1.2 of it is the kernel clearing new pages, and 1.3 is warming. |
| Replay, and the loop's other work | 3.5 | Patches take 1.1, or 0.9 µs each. |
| Receiving and sending frames | 2.8 | Mostly waking threads, 1,000 times a second |
| Checkpoints and unmapping | 1.8 | |
| Compiler, collector, syncs and the disk's pool | 2.1 | |

In an open loop at 70% of that rate, 7.9% of the searches were late and 2.9% refused. Background threads took 0.3 cores in a quiet second, and 1.0 while a large merge arrived.

## What each change gave

### Less work

Shares of different runs, so each is set beside code that did not change. For the read path that is decoding the request and sending the answer, which together take 4.6% above.

| change | before | after |
| --- | --- | --- |
| **Members that recur are parsed once** (`SearchJson`, `RecurringMembers`): reading the JSON | 0.24 of that yardstick | 0.12 |
| The same: making the search from it, less its words, and judging its size | 0.49 | 0.28 |
| No decoder for short ASCII, no writer for each range, no pattern for an empty query string | 0.82, for both rows above | 0.72 |
| A cursor's meaning hashes names by their kept hash, and makes no stream | 0.11 | 0.05 |
| **A checkpoint copies patches in batches,** with the misses overlapped and no array for each | 1.4% of the replica | 0.6%, in a run with fewer updates |
| A frame's bytes are copied once, where Jackson copied a chunk three times | 0.35% of the replica | None of those frames is left. |
| A segment that has just been fetched is not taken to be on the disk | 0.5% of the searches' time ran in the disk's pool, in bursts every 4 s | None |
| The log caches 2 MB in place of 16, unless somebody has lately read further back | A collection copied 46 MB | 37 MB |

So all that an HTTP thread does beside the engine fell from 2.93 to 2.47 of the yardstick, or by a sixth.

A search's JSON took 13 µs for 400 bytes, spread evenly over thirty methods of Jackson's. No setting helps code that is simply cold, so the cure is to run less of it. `SearchJson` only cuts the body into members.
A list or an object that has been seen twice comes from a table, by its bytes, with what it was last read as under this schema. Anything unusual or wrong goes to Jackson whole, so every refusal is as it was.
This gain needs requests that repeat their shape, as any shop's do, and no repeated query.

### Background work

It is [the token bucket of the unreleased work](unreleased/the-held-rate.md#background-work-did-not-give-way), with its counting of more steps and its rule of a 2 ms wait. That gave each job a quarter of a core,
and a large merge has up to four at once: its copy, a smaller one's, a checkpoint and the unmapping. Pauses that overlap are now paid for once, so all of them share a third of a core while reads wait, and take all the slack otherwise.
A file that the log waits for never pauses, and nor does any once nine are lacking, so a replica cannot fall behind by it. The unreleased work's touching of the heap, and its rule for shedding by the mean wait, came back too.

The bucket first held half a second. On a quiet EPYC the shop's replica then answered 6,461 a second flat out, held 55% of that with a p99 of 7.6 ms, and missed 70% with 43 ms and none refused, at 3.7 of its 4 cores. 0.5.0 had 171 ms at 70% of its 5,400, and missed 55% too.
The slow spells of a large merge last for seconds, so the bucket now holds 3 s. That leaves the share in a lasting overload as it was.

`SCHED_IDLE` would give the slack exactly. But a process without privileges cannot take a thread out of it again, so a hurried copy would stay starved. `sched_yield` at each step would make copies fifteen times as slow on any shared machine. Both were only reasoned.

### Waiting out a slow second

Shedding began after 0.4 s in which every read had waited 20 ms. But the aim allows 6 ms of a minute's searches to be refused, and 600 ms to be late. Since [late reads let the others pass](the-tail.md#a-short-stall-made-everything-late),
a backlog hurts only those that are in it. A loop now tolerates a backlog of 250 ms, as the gatherers do one of 400. An overload that lasts is shed that much later.

A read let the others pass once it had waited 12 ms, which made it late for certain, though it could have been answered in time. We added that rule to a copy of the model below, with a pause of 10 ms every 3 s, and 12% more load for two seconds in twelve.
It is now 15 ms on the loops, which leaves a little for the network.

| % late, by the wait after which a read is passed | 6 ms | 9 | 12 | **15** | 17 | never |
| --- | --- | --- | --- | --- | --- | --- |
| Searches of 0.7 ms, 85% busy | 1.29 | 0.80 | 0.45 | 0.27 | 0.20 | 1.34 |
| Of 1.5 ms | 3.08 | 2.21 | 1.54 | 1.07 | 0.94 | 2.56 |
| Of 0.7 ms, 92% busy | 4.35 | 3.25 | 2.58 | 2.32 | 2.29 | 17.9 |

### A long search

A loop read no socket while it searched, and sent no answer, for up to sixteen times the mean search. So a quarter of the requests waited unseen while other loops were idle.
A search now lets its loop look at the sockets every 2 ms (`HttpLoop.attendSockets`). That only queues reads, sends finished answers and wakes helpers. Any other request is handled after the search, which has the thread's buffers.

In [a model](../experiments/long_searches.py), with lognormal costs:

| mean search, and how busy | p99 without, ms; late | with |
| --- | --- | --- |
| 0.45 ms, 75% | 6.7; none | 5.2; none |
| 1.3 ms, 75% | 18.1; 0.63% | 13.3; 0.12% |
| 1.3 ms, 90% | 35.0; 5.1% | 34.4; 3.8% |

Twice as many loops would only halve the chance. A shorter slice would run more searches twice, and a pool for all of them [cost a quarter of the throughput](idle-cores.md).

### Identical searches

`IdenticalSearches` gives one answer to requests that overlap, are alike to the byte, have keys with equal limits, and have each pinned the same snapshot. If the first fails or its client leaves, the others start again.
Overlap alone leaves a hot query most of a core, since each answer is thrown away as it is done. So once a request has been shared, its answers serve for 50 ms, still only in their own snapshot.
A client that merely repeats itself shares nothing, so no benchmark is flattered.

| beside 500 shoppers' searches a second, 600 of one costly query; 12 s each, by turns | made to differ by a space | alike |
| --- | --- | --- |
| The shoppers' p99, ms | 516, 267 | 28, 23 |
| Cores in HTTP threads | 2.02, 1.67 | 1.64, 1.46 |

That first version shared only 40% of the flood. I guessed that a query cooled whenever a snapshot outlasted its answer, and let it stay hot for 250 ms. The real cause was that its answer, of 31 KB, was too large to be kept.
Four hot answers of up to 256 KB now are. On 150,000 listings that took the share from 14% to 96%, and the flood's median from 1.8 ms to 0.8.
**On ordinary traffic it gains nothing:** flat out, 34 of 54,000 searches were shared.

### The profile

`"profile": true` reads the clock at each change of stage, a dozen times in a search. When it is off each of those is one branch. A search that has left its loop always has one, for the slow log.
With partitions each ask is marked and each reply ends with its numbers. That needs no gate, since one release answers the whole of a read.

## What segment 6 costs the writes

Two clusters of 400,000 listings ran side by side on the same cores, each under 25,000 updates a second for 30 s. One run, with the rows of order that have since gone.

| | 0.5.0 | with segment 6 |
| --- | --- | --- |
| The primary's CPU for each listing of the first load, µs | 37 | 37 |
| The primary's cores under the updates, less its compiler | 1.18 | 1.28 |
| MB a second that the standby received; wrote | 10.5; 19.3 | 12.1; 23.4 |
| Acknowledgement, p50 and p99 in ms | 68, 209 | 75, 175 |

Parsing and the loop grew as much as flushes and merges did, so part of that 8% is the difference between two processes. The new sections' own methods have under 3% of the profile.
A merge's recipe may take 3/128 of the heap, which by arithmetic covers 6M listings at 4 GiB. The rest of a larger merge is sent whole, as before.

On a quiet machine with six cores for the primary, and the feed of changes on as well, the top rate was 154, 204 and 175 thousand a second against 0.5.0's 194, 166 and 229. That is a median of 10% less, within runs that differ by 30%.
**In the four seconds from six after the first load, the acknowledgement's p99 was 154, 177 and 330 ms against 73, 88 and 83,** and twice the bytes were shipped. The extra 110 MB are the size of one of the load's last merges, and ten more segments would be its inputs.
So we think that those merges, a sixth larger, end a second or two later. That was not shown.

The primary's profile under `market` is flat. The column of headlines, the table of terms and the runs of ids have 0.7% each. Leaving the column out of small segments would save some of the log's bytes, and make every search that scores one read stored text, so it was not done.
Planning merges at every commit takes 1.6%, on the loop.

## After a large merge

[`AfterMerge`](../experiments/in-step/AfterMerge.java) opens a store's largest segment afresh, warms it, and searches that view and the old one by turns. The shop's searches cost so many times the usual, in windows of 4,000:

| | | | | | |
| --- | --- | --- | --- | --- | --- |
| Not warmed | 1.27 | 1.15 | 1.15 | 1.10 | 1.13 |
| Warmed by 10,600 searches | 1.10 | 1.04 | 1.04 | 1.03 | 1.04 |
| Warmed by 5,300, once words' forms were cached too | 1.14 | 1.14 | 1.08 | 1.04 | 1.00 |
| By 3,400, with facets' rows begun sixteen times as soon | 1.15 | 1.14 | 1.08 | 1.09 | 1.02 |
| **By 3,700, with the rows also written sixteen steps at a time** | 1.11 | 1.10 | 1.05 | 1.07 | 1.03 |

The last two had the same 5 s of CPU, on a machine at a load of over 200. Beginning the rows sooner, as the unreleased work did, changed nothing: writing them was still 4% of the next 8,000 searches, since each search wrote one step of 7,000.
With the last row that is gone from the profile. What is left is matching that the cache had spared, and 2% for the lists of starts, whose own warming was not ported.

## The collector

| | MB that a collection copies |
| --- | --- |
| At first | 46 |
| With the log's smaller cache | 37 |
| And `-XX:MaxTenuringThreshold=0` | 19 |
| In place of that, with the cache of matches off the heap | 11 to 16 |

A threshold of 0 would promote all that the primary has in flight, five times what it does now, and after the last row has little left to gain. Pauses took 10 to 16 ms at first on four free cores. Later we had no free cores to time them on.

## What it came to

One run of `19cb14d4` on the quiet EPYC, with 4M listings of the shop under 60,000 updates a second and four cores for the replica. Flat out it answered 6,119 a second.
**At 70% of that it held a p99 of 16.1 ms for 45 s, with none refused and no checked answer wrong.** The run before had 43 ms. The longer pauses, the later passing and the warming of rows all came between the two, as did luck.

By [`replica_seconds.py`](../experiments/replica_seconds.py), in hundredths of a core:

| | searches a second | µs each on the loops | loops | copies and warming | checkpoints and unmapping | the node's loop | peers | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Flat out, 30 s | 6,125 | 600 | 368 | 5 | 3 | 11 | 7 | 6 |
| At 70%, while a large file came, 30 s | 4,239 | 683 | 290 | 37 | 3 | 13 | 7 | 7 |
| Its worst second, with 215 late | 4,370 | 687 | 300 | 2 | 3 | 10 | 6 | 52 |

So flat out all background work is 8% of the replica, and the rate is 1.13 times 0.5.0's 5,400, against an aim of 2.5. The rest of that must come from the engine.

## Wrong guesses

- I expected the log's cache to be most of each collection. It was a fifth, and the cache of matches over half.
- I expected to speed up Jackson by its settings. That gave an eighth, and not running it gave half.
- I took the 36% more that a search cost in an open loop for something to find. Every method had the same share in both profiles, so it was the machine.
- I expected tables that searches rebuild for young segments to be a large cost. All of them had 3%, of which merging the lists of starts had 1.2.

## What is left

- **70% has held once, for 45 s, on one workload.** The aim is every run of 60 s, on `bazaar` too.
- In that run's worst second, threads that the watcher does not name took 45% of a core, and did not give way. Find which: the trimming of the C heap, the disk's pool and the long searches are among them.
- A standby acknowledges every 64 KB piece of a record, which is half of its messages, and each wakes two threads. Joining those might save 0.5%.
- A chunk of a merge is copied five times on its way into memory. One of them, through the heap, could go.
- A cluster of mixed releases was not timed. By arithmetic a merged segment of 4M listings has its headlines derived in 30 s, and is scored from stored text until then.

# Where a replica's tail came from

## The problem

With the new executor a replica answered 3,500 `market` searches a second per core flat out, and held a p99 of 20 ms at only 800 to 1,600. At that rate
half of its cores were idle. On `reference`, p99 at half load had gone from 3 ms to between 17 and 67.

We had written down a guess: the tables that searches build lazily after a merge, and then the collector. **Both were wrong.** The lazy tables are built in bounded
steps, and showed as a quarter more CPU for three seconds after the largest merge. The collector pauses for 6 to 12 ms every two or three seconds, which is 0.4% of the time.

## How we looked

A CPU profile cannot see a thread that waits, so it had shown nothing. Three things did, on a replica with 4 cores and 4M listings under 60,000 updates a second:

- Every context switch on the replica's cores with its kernel stack (`perf record -e sched:sched_switch/call-graph=fp/`), summed by what the HTTP threads had waited for.
- A watchdog that took the Java stack of any read that had run for over 12 ms.
- For choices of scheduling, one process that changed its rule every two seconds by the clock, while the driver logged every request. The machine's speed
  varied twofold within minutes, so separate runs could not have told them apart. `experiments/tail-modes.patch` has that harness and the rules that lost. It no longer applies, and is removed; `1c308203` has it.

## Unmapping stopped the node

In 40 s the HTTP threads slept for 668 ms in `mincore`, 149 ms at the longest, and the node's loop for 127 ms in `mmap`. Closing a merged segment unmaps gigabytes under the
lock of the whole address space. One thread that wants the lock for writing then holds up every reader behind it. `reference` suffered most because its merges are the same and its searches
are quicker, so more of them arrive in a stall.

`Unmapping` now drops a file's pages, and unmaps our own memory, 4 MiB at a time. In the next 60 s no thread waited 2 ms for that lock.

## So did trimming the C heap

The watchdog's next 74 stacks had 54 in `malloc`. A segment gathers thousands of small tables, each of them an allocation from its arena, and frees them together. The
[periodic trim](collector.md#memory-outside-the-heap) then gave back 168 MiB in 73 ms, holding the C library's locks. We had noted that this could happen, and not measured it.

| option | |
| --- | --- |
| No trimming | A 2 GiB machine runs out of memory again. |
| Map every allocation by itself | Reasoned: a system call and a page for each list of a few hundred bytes. |
| **Cut a file's allocations from mapped slabs** (`SlabArena`) | They never reach `malloc`, and go with the file. The trim stays, for merges' scratch memory and the compiler's. |

## One loop had all the connections

Three loops were 30% busy and the fourth 96%, and it shed reads. A client's pool reuses the connection that answered last, and that is one of the slowest loop. We
[knew that](idle-cores.md), and had let idle loops help once 16 reads were queued. That number was chosen flat out, where no loop is idle, and when a search took 50 µs.

7,000 searches a second, which is about 40% of flat out. Each row is about 160,000 searches of one 168 s run, with late reads passed as below.

| rule | p50, ms | p90 | p99 | over 20 ms |
| --- | --- | --- | --- | --- |
| Help from 16 queued | 3.1 | 6.0 | refused | 2.19% |
| Help from 4 | 1.7 | 4.3 | 10.3 | 0.15% |
| Help from 2, waking a loop for each read | 1.0 | 3.7 | 11.2 | 0.10% |
| The same, with rounds of one read while a loop is idle | 1.0 | 3.7 | 10.3 | 0.11% |
| The same, waking a loop for every two reads | 1.0 | 3.5 | 9.2 | 0.01% |
| A loop for each read, rounds of one, and each loop pinned to a core | 0.9 | 3.3 | 13.4 | 0.46% |
| The same, with a scheduler slice of 0.3 ms | 0.9 | 2.9 | 8.8 | 0.13% |

**We help from the second read, and wake a loop for every two.** Short rounds gained nothing. Pinning and short slices gain a little at p90, need calls that only Linux
has, and would be wrong for nodes that share a machine.

## A short stall made everything late

A replica that is 85% busy and loses a quarter of its cores for a second takes another two thirds of a second to catch up. In order of arrival, nearly every read of that time is late. If the reads that are
already late let the others pass, only the excess is. `ReadQueue` does that from 12 ms, for up to half a second.

At 11,000 searches a second, with 500,000 in each row:

| | p90, ms | over 20 ms, or refused |
| --- | --- | --- |
| In order | 10.9 | 5.2% |
| **Late reads last** | 8.5 | 2.7% |

One eight-second spell of overload gave most of both. The price is that a read which would have waited 30 ms may wait 200.

## Merged segments learnt their words again

Typos are found in one vocabulary for the node, which searches fill from each segment's dictionary. After a large merge they read the output's whole dictionary again, and until
they had, a typo search took 50 to 100 ms. Learning was 2.6% of a replica's CPU. A merge brings no new word, so the output now inherits its inputs' standing (`Derived.Heritable`).
We did not time the gain by itself.

## Freeing gigabytes at once

On separate virtual machines a node's p99 jumped to 40 to 100 ms about every 15 s, and a UDP probe on the same machine stalled at the same moments. That is the interval of
checkpoints, each of which frees the files of all that was merged since the last. These machines hand free pages back to their host, and the network waits meanwhile.

`Disposal` cuts a large deleted file shorter over ten seconds, so that new files can take the same pages. It leaves alone a file that has a second link, and hurries when the disk is short.

We expected the probe's stalls to go. **They did not:** 30 to 46 seconds in 600 had one of over 20 ms, against 35 to 60 before. Over ten minutes at 150,000 searches a second, p99.9 fell from
between 83 and 105 ms to between 28 and 34. Other changes came between those two runs, so not all of that need be this one's. Reusing files was not built.

## What it came to

On a quiet machine, three runs each, with the results page and analysis 2 added in between:

| searches a second per core | before, `e5a7a65` | after, `892ef2ce` |
| --- | --- | --- |
| `market`, p99 within 20 ms | 939, 1,620, 787 | 2,190, 2,250, 2,420 |
| `market`, flat out | 3,070, 3,700, 3,600 | 3,330, 3,430, 4,260 |
| `reference`, p99 within 20 ms | 6,460, 6,300, 8,310 | 5,390, 5,930, 7,560 |
| `reference`, flat out | 9,840, 9,610, 10,200 | 8,220, 9,040, 10,200 |
| `reference`, p99 in ms at half the held rate | 17, 41, 67 | 2.4, 3.6, 2.8 |

**`reference` lost throughput.** The two columns are of different days' machines and seeds, but beside 0.1.0 its flat-out ratio fell from 1.7 to 1.4. In one profile the guesses of analysis 2 took 4%
and its parsing 2%. We have not found the rest.

## What is left

- A merge's copy, a checkpoint and the closing of old files each take a whole core for one to three seconds, though 6% of the CPU on average. A lower priority would
  smooth that. We did not give one to copies, since a swamped replica must stay fresh, nor to closing, which holds the lock above.
- One search in a hundred takes over 2 ms of CPU, and the loop that runs it reads no socket meanwhile. A p99 of 3 ms needs those searches to be cheaper, or threads that only
  read and write sockets, which [cost a quarter of the throughput](http-server.md) when we last tried them.

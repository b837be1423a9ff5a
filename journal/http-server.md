# Which thread answers a search

## The problem

The target is 8,000 searches a second on each replica core, which is 125 µs for a search, its HTTP and
its JSON together. The search alone takes tens of microseconds, so handing it to another thread and
back might cost as much as doing it. But an event loop serves many connections, and the same endpoint
takes requests that run for a third of a second, such as facets over the whole catalogue.

## How it was measured

The real server and searcher, with a stand-in for the node that always grants the same snapshot: 1M
listings of the reference workload in ten equal segments, in memory, with no writes. The JVM had two
cores of an AMD EPYC. `wrk` had two others, and sent the workload's searches on 32 connections in a
closed loop, starting each run from the top of the same list. Answers were not checked beyond their
status. Each option ran three times for 5 s, in turns, after 20 s of warming. Other work kept the
machine's load between 14 and 24 on 32 cores and could use the same cores, so trust only the large
ratios. A closed loop also understates the tail.

## Shoppers alone

| option | searches/s | CPU per search, µs |
| --- | --- | --- |
| Always hand the search to a pool | 14,700, 16,700, 17,200 | 131, 115, 114 |
| **Run it on the event loop** | 22,000, 23,100, 19,900 | 89, 85, 100 |

A hand-off cost 14 to 42 µs, and about a quarter of the throughput.

## With eight heavy searches always running

Each asked for `count_up_to: "all"` and three facets, with no query.

| option | shoppers' searches/s | shoppers' p99 |
| --- | --- | --- |
| Everything on the event loop | 12, 5, 16 | 5.0, 5.0, 4.3 s |
| One pool, for heavy searches and for those that overrun 2 ms on the loop | 3,700, 3,600, 5,900 | 2.1, 2.2, 2.3 s |
| **A pool for each** | 10,900, 7,000, 8,100 | 11, 16, 15 ms |

A request can look cheap and not be, so a search on the loop is stopped after 2 ms and starts again on a
pool. The first plan had one pool for all that leaves the loop. The flaw, reasoned first and then
measured, is that the 2 ms are wall time, and a search also overruns when its thread is descheduled.
With shoppers alone, 0.01% to 0.06% of searches overran. Beside heavy searches 1.3% to 1.5% of the same
searches did, and with one pool such a search waits behind every heavy one in the queue.

Timing the slice in the thread's CPU time would avoid those restarts, but a search that is waiting for
cold pages uses no CPU and would then keep its loop. That was reasoned, not tried.

## What was still wrong

The first two were taken up in [heavy work](heavy-work.md) and [warm-up](warm-up.md).

- Heavy searches raised shoppers' p99 from 4 to 8 ms to 11 to 16 ms, and took over half of their
  throughput. A pool has at least two threads, which on two cores can take half the machine. Pools are
  bounded in threads, not in CPU share.
- The first search of a new JVM took 160 ms, and the first 5 s ran at a quarter of the later rate.
  Nothing warms a node before it reports ready.
- A get, or a search between two checkpoints, that touches a cold page blocks its loop for the read.

## Exports

An export is produced on a third pool in slices of 64 KiB or 2 ms, and the loop asks for the next only
while the socket has room. A thread for each export would be simpler to read, but one blocked in a write
cannot see that its snapshot was revoked, and would hold the disk. That was reasoned, not built. Slices
cost two hand-offs each, and are fast enough: in the set-up above, one `curl` exported the 1M listings
(466 MB) in 2.4 s the first time, and then in 1.15, 1.25 and 1.39 s.

## A revoked pin is not an expired snapshot

The first server answered `snapshot_expired` whenever it found its pin revoked. The simulator's checker
showed that to be false in 5 of 10,000 seeds, two of them with no faults. A merge takes no seq, so one
snapshot has several physical states, and a pin holds just one: the age or disk limit can reclaim it
while the snapshot lives on, even as the newest. A node that starts over after damage also revokes pins
on snapshots that the other nodes keep. The server's own tests missed it because their stand-in for the
node shared the same wrong belief.

Now a revoked read releases its pin and asks again, and the client hears the node's refusal, if there
is one. An export drops the slice that it had not sent and goes on from the last one that it had.

# Shedding reads

## The problem

At twice its capacity a replica should refuse the excess with `overloaded`, and still answer 90% of its peak in time. Searches run on the
event loops, so there is no queue to bound: requests wait in their sockets, and the server learns of one only when it reads it.

## The options

| option | |
| --- | --- |
| Bound a queue in front of a pool | The usual way. The hand-off costs [a quarter of the throughput](http-server.md) at every load. |
| Bound the requests in progress | Reasoned: a loop has one in progress, whatever is waiting. |
| Refuse whatever has waited too long | Reasoned: one collection or one burst would then refuse requests that the node has time for. |
| **Time the loop's rounds** | A round takes a request from each ready socket, so its length is about the wait. After 250 ms of nothing but long rounds, each round refuses what it does not reach in time. |

A replica on 2 cores of a busy machine, with 4M listings and 10,000 updates a second, was offered 56,000 searches a second. Each row is one
run of 8 or 10 s, and its peak is a closed loop just before.

| round | peak/s | served/s | share of peak | p99 of those served |
| --- | --- | --- | --- | --- |
| 1 s, so no shedding | 26,200 | 22,700 | 87% | seconds late: none that was due in the measured time was answered |
| 8 ms (`34c90fc`) | 26,700 | 19,800 | 74% | 24 ms |
| 5 ms | 21,900 | 18,100 | 83% | 40 ms |

A request waits for up to two rounds, and the refusals lengthen each, so 8 ms cannot keep p99 under 20 ms. That arithmetic chose 5 ms. The
third row does not confirm it: the machine was busier then, as its peak shows. Nor does [the benchmark](runs/search-benchmarks.md), where p99 was 83 ms.
There most seconds of an overload had a p99 of 20 to 60 ms, and a few over 200. Rounds bound the wait only while the loop has a core and the
queue is seen as standing: one short round restarts the 250 ms of patience. Which of those made the tail was not found out.

## Why 90% is hard

If a refusal costs a part *r* of an answer, then at twice the peak a node can serve (1 - 2*r*) / (1 - *r*) of it. 90% needs *r* under 0.09.
In the profile of the second row, a refusal was about a fifth of an answer, and about three quarters of that was the kernel's `read`, `write`
and `epoll_wait`. Over loopback the `write` also does the client's receiving. The refusal is a constant, and is sent before the JSON is parsed.

So the cheaper a search gets, the further off this target is. On a larger catalogue it comes nearer. Holding refusals back would slow down
clients that have a bounded number of connections, and so improve the figure. We did not: a quick refusal is what lets a client go elsewhere.

## Shedding by the wait itself

Timing rounds failed on thirteen machines: 1.3% of searches were shed while 35% timed out, because 32 in each round were always admitted and
the clients had only 300 connections. It also refused too readily. After 250 ms of rounds over 5 ms, it refused requests that were far inside a 20 ms target.

Each loop now [reads ahead](rounds.md) into a queue, so it knows every wait. `Overload` then has to tell a pause from an excess.

| rule | |
| --- | --- |
| Shed when the least wait of a window is too long, as CoDel does | Reasoned: a pause of 200 ms at 80% load leaves every wait too long for 800 ms, though all can be answered. |
| Shed when the wait is growing | Reasoned: what arrived in a pause is first seen at its end, so its waits grow as the queue is worked off. |
| **Shed when waits are over 20 ms for four windows of 100 ms, and the queue is no shorter** | In `OverloadTest`, pauses of 150 ms at 90% load and 1.5 s at 50% refuse nothing. The price is that the first half second of a true overload is late. |

While shedding, the queue has room for 15 ms at its last pace, and the rest are refused as they are read.

The first version collapsed: at 64,000 requests a second on 3,000 connections it answered 330. Rounds of refusals took so long that the queue ran dry in
each, which lowered its pace, and so its room; and what did get in was refused again for being 40 ms old. Now room grows when the queue runs dry
beside refusals, the bound on age is 100 ms, and a round answers for at least half as long as it spent on sockets.

### What was measured

Two cores, `market` at 1M without typos and exact counts, 20,000 updates a second, arrivals at random on 2,000 connections. The machine's load was 22 to 96 on
32 cores and the loops waited for a core almost as long as they ran, so the peak that a run was sized by could halve during it. **These do not show the targets.**

| offered | peak, searches/s | answered within 50 ms, as a share of that peak |
| --- | --- | --- |
| Twice the peak | 6,700; 10,900; 17,400 | 98%; 81%; 64% |
| Five times | the same | 91%; 6%; none |

In the first run the peak was surely taken too low. At 87,000 a second the node could not even refuse fast enough. A refusal cost 15 to 25 µs, some two thirds of it in
the kernel, against 120 to 200 for an answer. By the formula above, *r* = 0.15 allows 82% at twice the peak and 29% at five times, and 60% needs *r* under 0.09.

Replay needed no priority. The replica's `lag_ms` stayed under 150 in every such run, and at 36,000 updates a second too, which is what it shows with no searches.

### On quiet machines

We went looking for the cause of that collapse, and found that it was mostly the measurement's. With the drivers on other machines, the same rule held.

| replica | peak, searches/s | offered | answered | within 50 ms |
| --- | --- | --- | --- | --- |
| 4 cores of 8, so the network's tunnel has others | 10,500 from 64 connections | 22,000 | 12,900 | nearly all: their p99 was 53 ms |
| The same | | 55,000 | 12,400 | the same, at 52 ms |
| All 8 cores | 28,500 from 192 connections | 57,000 | 31,000 | 29,000 |
| The same | | 142,000 | 22,700 | **none** |

A closed loop of few connections understates the peak, since a longer queue is answered in larger rounds. In the last row the machine's tunnel passed only about 100,000 requests a second, and a UDP
probe's round trip was 39 ms in the median. The drivers fell 13 s behind their schedules, and that counts against every answer. A further light driver, which kept its schedule, had a third of its searches answered, with a median of 33 ms.
No rule inside the node can mend a full network.

Eight of the costliest searches needed no change either: beside them the median second's p99 went from 6 or 7 ms to 7 or 8.

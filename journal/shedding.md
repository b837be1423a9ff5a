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
third row does not confirm it: the machine was busier then, as its peak shows. Nor does [the benchmark](../docs/search-benchmarks.md), where p99 was 83 ms.
There most seconds of an overload had a p99 of 20 to 60 ms, and a few over 200. Rounds bound the wait only while the loop has a core and the
queue is seen as standing: one short round restarts the 250 ms of patience. Which of those made the tail was not found out.

## Why 90% is hard

If a refusal costs a part *r* of an answer, then at twice the peak a node can serve (1 - 2*r*) / (1 - *r*) of it. 90% needs *r* under 0.09.
In the profile of the second row, a refusal was about a fifth of an answer, and about three quarters of that was the kernel's `read`, `write`
and `epoll_wait`. Over loopback the `write` also does the client's receiving. The refusal is a constant, and is sent before the JSON is parsed.

So the cheaper a search gets, the further off this target is. On a larger catalogue it comes nearer. Holding refusals back would slow down
clients that have a bounded number of connections, and so improve the figure. We did not: a quick refusal is what lets a client go elsewhere.

# Passing searches to idle cores

## The problem

A search [runs on its connection's event loop](http-server.md), and a connection stays on one loop. Clients' pools reuse the connection that
answered last. A loop with a queue answers last, so a loop that once had a queue kept it while the others stood idle (commit `c22495b`).

## The options

| option | |
| --- | --- |
| Hand every search to a pool | Balanced, but it cost a quarter of the throughput. |
| Move connections between loops | Reasoned: it acts only after the wait, and the client's next choice undoes it. |
| **Hand over only a search that has waited, and only while another loop is idle** | At low load nothing waits, and at saturation nothing is idle. So the hand-off is paid for only where there is a core to pay with. |

A replica on 4 cores of a busy machine, 4M listings. Flat out is 6 s under 10,000 updates a second. The open loop is 12 s of 20,000 searches and
60,000 updates a second, with two exports. The run without passing (`PASSED_PER_CORE = 0`) came between the other two.

| | flat out, searches/s | open loop p50, ms | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| passing | 65,500 and 56,700 | 0.32 and 0.44 | 6.6 and 9.5 | 16 and 19 |
| none | 54,400 | 0.45 | 18 | 35 |

That is one run against two, so it supports the choice and does not size it. Flat out, the passed searches were 3.6% of the replica's CPU.

## Transports

The same runs tried Netty's native transports in place of NIO, which is a change of two names in `Listener`.

| | flat out, searches/s | open loop p99, ms | open loop, cores |
| --- | --- | --- | --- |
| **NIO** | 65,500 and 56,700 | 6.6 and 9.5 | 1.88 and 2.08 |
| epoll | 51,600 | 6.2 | 2.19 |
| io_uring | 66,000, and 0.24% refused | 11 | 2.40 |

Neither is clear of NIO's own spread, and both used more CPU at a fixed rate. That is no surprise after the profile: the sockets are about a
sixth of a search, nearly all of it in TCP itself, which every transport shares. NIO stays, with no native library to ship.

## Since then

The pool of spare threads has gone. An idle loop now takes reads straight from a busy loop's queue: see [rounds](rounds.md), which also measures the transports again.
It is called from the second queued read: [the tail](the-tail.md) says why.

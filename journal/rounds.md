# From socket to socket

## The problem

As the engine gets cheaper, what surrounds it becomes half of a search. On `reference` at 500,000 listings in 8 segments, a flat-out replica
spent 43% of its CPU in the engine. Writing to sockets took 26%, and passing searches to [idle cores](idle-cores.md) about 4% with its wake-ups.
Reading took 4%, decoding HTTP 4%, JSON 2%, the request's members 4% and encoding the head 2%. Two fifths of the write was the kernel waking the client.

## How it was measured

A real replica on two cores of a virtual AMD EPYC, with `wrk` on four others: 64 connections, one request at a time. Answers were checked only by their status.
**The machine was very busy**, with a load of 25 to 97 on 32 cores, and one build's CPU per request varied twofold within a minute. Running
two builds at once on the same cores did not cancel that. What did was to use the engine as the yardstick: each figure below is the time outside
`Searcher.search` over the time inside it, from async-profiler, in runs of 4 s taken in turns. It understates a change that also helps the engine.

## What was done

`HttpLoop` works in rounds. It reads every ready socket, answers queued reads for up to 1 ms, and then flushes them all. An answer is one buffer, whose
head was encoded beforehand. A loop with nothing to do takes reads from one that is behind, so the pool of spare threads has gone.

| `reference`, three runs each | kernel | Java outside the engine | CPU per search in those runs, µs |
| --- | --- | --- | --- |
| Before | 0.73 to 0.80 | 0.51 to 0.56 | 60, 62, 83 |
| **Rounds, on NIO** | 0.53 | 0.37 to 0.46 | 42, 54, 56 |
| on Netty's epoll | 0.47 to 0.50 | 0.39 to 0.42 | 48, 50, 51 |
| on io_uring | 0.44 to 0.47 | 0.38 to 0.43 | 47, 49, 55 |
| on NIO, with the pooled allocator | 0.44 to 0.50 | 0.44 to 0.46 | 53, 53, 56 |

Nine more turns of a second each put the old server at 1.22 times the CPU per search, and at 1.17 times for a search that matches nothing, which
then cost 12 µs at best and 19 in the median. The native transports may be 3% better in all, but NIO's two rows differ about as much in the kernel, where they
are the same code. NIO stays, with no library to ship.

| `market` at 1M, less typos and exact counts | kernel | Java outside the engine |
| --- | --- | --- |
| Rounds of one search | 0.31 to 0.32 | 0.22 to 0.25 |
| **Rounds of 1 ms** | 0.18 to 0.21 | 0.22 to 0.25 |
| Rounds of 2.5 ms | 0.17 to 0.20 | 0.21 to 0.23 |
| Two loops for each core | 0.19 to 0.26 | 0.18 to 0.23 |

So the gain is in sending together, most likely because a client that has been woken once finds the other answers waiting. Longer rounds would buy about 2%, and
hold every answer of a burst for longer than the target for p99 at half load.

With four searches in each `POST /v1/searches`, and a later engine, the two columns fell from 0.23 and 0.27 to 0.11 and 0.18.

## What was left

The profile outside the kernel is now flat: on `market`, the request's members 4%, HTTP decoding 3%, JSON 2%, encoding and metrics 2%. A decoder of our own,
or one that remembered a connection's last headers, could save about 2%, for a second HTTP parser to keep safe. It was not built. Three quarters of what a
search allocates was the engine's, and collection was under 1%.

The cost of rounds is that an answer can wait 1 ms for its flush, though only behind other work. A read in the queue is dropped if its client
closes its sending side meanwhile, as a waiting read always was.

# Reading all partitions at one seq

Every partition has a snapshot at the end of each round, but they reach it at different times. A read needs one that all have, that meets its terms, and that stays while it is used.
This is the cluster's side. The [channel](ask-channel.md) has its own entry.

## Choosing the seq

These options were weighed on paper. Only the last was built.

| option | why it lost |
| --- | --- |
| Ask every partition for its seq first | It doubles the asks of every search. |
| Take the gatherer's own newest, and let partitions wait | Searches would wait for the slowest of 16 syncs, and all would fail while any builder is replaced. |
| Learn seqs from replies | An idle gatherer learns nothing, and a read with a token must poll. |
| **Watch the row** | A watch is an ask that is answered at the next seq, or in 100 ms. It also shows that the path for asks works. |

The least seq of the row only ever rises, so it is the floor too, and a read costs one volatile load. A plain get uses it as well.

We had expected to separate a builder's sign of life from its vouch all through the relay tree. That was not needed: a builder goes on vouching for its own group's log,
and a second `Freshness` holds the primary's vouches against the common seq. A lower lag limit needed nothing new, since it takes a seq.
A `fresh` read of the configuration did: a log position means nothing in another group, so it waits for a round.

## Pins

The plan was for a read to renew its lease in every partition. Instead it pins only the gatherer's own store, and the primary hands all groups the least of what they lease.
An export whose client is slow then sends nothing to keep its snapshot. Both steps of a lease's end, closing and reclaiming, go by that one sum.
The limit on a pin's age still overrides the horizon, as those on bytes and heap do. So once a partition has been down for longer than that, the others may have dropped its last snapshot.

Partitions keep nothing between an export's asks, so any node can give the next 64 KiB. The price is that each ask parses and plans again, which we have not measured for large filters.
An export of 100,000 listings from two partitions took 0.8 to 1.2 s at its fifth run, with nine JVMs on four cores.
`part` and partitions are remainders of one hash. Partitions that cannot hold any of a part are not asked, or each would scan all its ids for nothing.

## What the simulator found

The first gatherer said `unavailable` for a partition that did not answer, and `too_stale` when one had reclaimed the seq, as the design had it. 51 of the first 103 seeds failed, and the two reports that we read were of this kind:
clients are promised that a read which waits for nothing gets only `lagging` or `overloaded`. Both are now `lagging`, and no read broke a promise in seeds 0 to 199.

`GathererTest` fails under each of 12 weakenings, among them the model's seven for these rules. One passed at first: a builder that answers `fresh` reads itself lost the race to the primary's answer.

## Second asks

A search waits for its slowest partition. An ask goes to a second node once the wave has outlasted nine in ten others, and twice the time that half of its partitions took.
The second condition spares searches that are slow everywhere. A node that was overtaken and has sent nothing since gets no asks until it does.
Twenty asks earn one second ask, with at most 100 saved. Going on after `overloaded` draws on the same budget.

Two partitions in two rows of real processes, 400 searches a second at one gatherer, in spans of 8 s. One node of its row was stopped for 100 ms of every second.
Each build ran once, on 4 cores of a busy machine, and no search failed.

| p95 and p99, ms | calm | one node stuttering |
| --- | --- | --- |
| Without second asks | 22, 36 | 65, 107; 43, 102 |
| With them | 16, 23 | 18, 25; 13, 20 |

They were sent for 3% of calm searches and 4% of the others. In the simulator, 400 searches of an overloaded partition made 800 asks of it without the budget, and at most 560 with it.

## What a search costs

`experiments/GatherCost.java` runs two rows in one JVM with TLS, 200,000 `market` listings and no writes, on 4 cores at a machine load of 60 to 130.
The figures are thread CPU over the whole row, in µs a search. The answers were not checked here.

| partitions | searches a second | HTTP and gathering | answering asks | the channel's I/O | all |
| --- | --- | --- | --- | --- | --- |
| 1 | 2,000 | 206 to 219 | | | about 210 |
| 4 | 1,000 | 220 to 289 | 457 to 618 | 222 to 331 | 900 to 1,240 |
| 16 | 208 to 232, saturated | 755 to 928 | 5,100 to 6,500 | not separable | not measured |

**The last row is no measurement of the design.** The heartbeats and watches of 34 nodes took well over a core of the four, and a longer run was still getting faster when it ended.
It must be taken again on more cores. Four partitions also cost twice the figures above in their first minute.

In so small a catalogue nearly all of an ask is fixed cost, so four partitions cost about five times what one does. Of the workers' time, 82% was in the index, where looking for near words took 23% and parsing the request again 7%.
Watches and signs of life cost an idle node 1.4% of a core in I/O with 4 partitions, and about 3% with 16.

# Shedding at the gatherer

## The problem

Each node shed asks by [the rule for one replica](shedding.md). A search needs all its asks, so if 20 nodes each refuse a tenth, seven searches in eight fail, and the asks that were answered are wasted.
A model that was testing the cluster saw 0 of 5,355 lists of searches answered. We had taken it for a fault of long lists. Plain `market` searches collapse too.

## The options

| option | |
| --- | --- |
| Give each search a random priority, so that all partitions shed the same ones | Reasoned: nodes that differ in speed still waste the difference, and every refused search costs 38 packets. |
| A fixed limit on each gatherer's searches | Reasoned: 20 is right for one of 20 gatherers, and a tenth of what a lone one needs. |
| A limit that follows the searches' own latency | Reasoned: on our virtual machines a wave takes 15 to 100 ms with the cores half idle. |
| **A limit that follows the partitions' queues** | Built. The reply to a watch already comes at least every 100 ms or so, and now carries the node's `Load`. |

Partitions no longer shed, short of a bound of 8,192 asks. `GatherAdmission` keeps a window of searches. It shrinks by 15% every 50 ms while a node of the row holds over 16 asks a core, and else grows.
Requests past the window wait in a `ReadQueue`, whose old rule tells a pause from an excess. No second ask goes to a node that is full.

## What went wrong on the way

`GatherAdmissionTest` is a model of gatherers before one node, whose load they hear 120 ms late.

- A pause of 200 ms at 70% load shed 33 searches. The windows went on shrinking on old news while the queue drained. They now hold still while the pressure falls.
- In one overload the p99 was 456 ms. The shedder never refused a late read in a queue of exactly its least room, by an error of one.
- A rehearsal showed hosts stealing a quarter to a half of the busy time. We reasoned that one of 20 nodes would then nearly always have a stall's backlog. So a queue counts only once it has stood for 150 ms.

## What was measured

`experiments/GatherCost.java`, with 8 partitions of 200,000 listings in all, in one JVM on 4 cores of a crowded machine. Each rate ran for 8 s, in this order, once for each build, before the rule of 150 ms.
**The JVM was cold throughout**, since the load starved its compiler. So the rows compare the two builds, and show no capacity. Answers were not checked.

| offered a second | 300 | 1,000 | 1,500, the third time | 4,000 | 8,000 | 1,000 again |
| --- | --- | --- | --- | --- | --- | --- |
| Answered before | 9 | 0 | 4 | 55 | 76 | 239 |
| Answered now | 34 | 52 | 328 | 597 | 598 | 993, and none failed |

Warm, 4 partitions that were offered 8,000 a second answered 5,170 with a p99 of 155 ms. With the rule of 150 ms and [batches](sharing-packets.md) they answered 5,159, but at 683 ms.
There all the threads share four cores, so probably no queue of asks stood for long, and only the largest window of 256 held.

The known issue's 200 clients got 259 lists answered in 10 s, where two calm ones got 57. It is now `GatherOverloadIT`.

Two partitions in three rows of real processes shed at 1,200 searches a second. At 750, one node was paused for 8 s and another killed. Once the JVMs were warm, 27 of about 34,000 searches failed:
26 were refused by the paused node as it woke, and one got no answer at the kill. None of 1,939 checked answers was wrong. The nodes shared their cores, so **this did not test the loss of capacity**.
A partition's other nodes must have room for its load: that is under 50% with two rows, 67% with three, and 75% with four.

## At 400M listings it shed too soon

Two rows of 24 partitions on virtual machines took 25,000 searches a second for 15 minutes, and shed 0.6% of them, some in every minute. A node averaged 4.3 of its 8 cores.

The overloads were real. In two partitions one node lost 33 or 57% of its time to its host. The asks of the worse one did move, 19.1M to its twin against 7.8M. Still each of those four nodes took over 50 ms for more than 100,000 asks, where most did for 1,000 to 20,000.
But the spells were short. In one driver's record, all but one refused less than 280 ms of traffic, so a queue could have carried them.

We first suspected the windows of shrinking too far. In the model they kept the node 99% busy. The model's row is 35 ms away, is offered 12,000 a second, and falls six times from 14,000 to 11,000 for 2 s.

| each change adds to those above | searches shed |
| --- | --- |
| As in that run | 11,172 |
| Tolerate a backlog of 400 ms at the queue's pace | 3,353 |
| Remember the pace from before the spell, and tolerate nothing just after a refusal | 1,908 |
| Grow the window faster where the backlog is longer | 0 |

The last made a lasting overload's p99 299 ms, and limiting each backlog to 3.5 s made it 483. So the tolerance ends once the *row* has been full for 3.5 s. **This has run only in the model and on one machine.**

That run's median of 38 ms and p99 of 150 are not mended. Outside those partitions an ask spent 0.6 to 3.2 ms in its node on average. The rest is the slowest of 24 round trips, and those two partitions.

## A third was shed while one row of three was cut off

We suspected an uneven fall-back, since two rows had held that rate. But they were other machines, and the records point to one partition that had lost its only sound one.

| partition 11 | stolen by its host | a bare round trip, ms | its node's cores: before; early in the cut |
| --- | --- | --- | --- |
| The node that was cut off | 6%, in the run above | 2 | 5.2; 0.2 |
| The second, which became the builder | 57% | 15 | 2.4; 4.4 |
| The third | 48% | 17 | 2.9; 4.2 |

Those two had the slowest round trips of all that were left, and they shared the load evenly. In the run above the second had managed about 7,300 asks a second beside a saturated twin. Twice that is near the 16,000 that were answered.
Over the whole run the third took over 20 ms for 574,000 asks, ten times the next of the 26 nodes that we could compare. The shedding began when the cut row stopped answering its own shoppers, and ended within about two seconds of that node's catching up.

So this was a lack of capacity, and we changed nothing. It is inferred from the records, and was not reproduced. A partition needs room on its *slowest* nodes, and nothing yet moves a node off a slow machine.

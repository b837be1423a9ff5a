# Warm before ready

## The problem

A load balancer gives a replica its full share as soon as it is ready. A restarted replica took that share with its segments not yet loaded and its
code not compiled, and answered seconds late (commit `3dd775d`).

## The options

Only the last was built.

| option | |
| --- | --- |
| Leave it to the balancer's slow start | Not every balancer has one, and the first shoppers still wait for the interpreter. |
| Keep real searches and replay them | A new replica has none, and shoppers' words would be kept on disk. |
| Refuse reads until warm | Warming would then lengthen a takeover, and a lone replica's outage. |
| **Rehearse searches made from the catalogue's own listings, and hold back only readiness** | It works for any schema and on a first start. It ends when the compilers have gone quiet, or after 20 s. |

The rehearsal waits until the segments are loaded, or the compiler would optimise the code that reads them in place.

## What it buys

A replica with 4M listings on 4 cores of a busy machine was restarted, and sent 8,000 searches a second for 8 s from the moment that it was
ready. Two runs of each, alternately. The driver started cold each time and was itself 300 to 500 ms late, so the first second says little.

| | ready after | searches missed | p50 in the 2nd second | p99 in the 3rd | cores |
| --- | --- | --- | --- | --- | --- |
| not warmed | 1.8 and 2.0 s | 12% and 17% | 26 and 30 ms | 10 and 39 ms | 3.0 and 3.1 |
| **warmed** | 9.1 and 9.5 s | 2.0% and 0.8% | 0.8 and 0.5 ms | 6.4 and 7.2 ms | 1.9 and 2.1 |

## Ready, and still cold

On `market` that was not enough. There were two cases, both on quiet 8-core machines.

**A node that starts empty never rehearsed**, since its catalogue was small when it first served. After a first load of 4M listings it answered 55 searches a second on 4 cores,
some of them 8 s late, and took 40 s to reach its 10,000. It now rehearses once the catalogue has stopped growing. It stays ready meanwhile: all nodes get there together, and a
shop that merely grows past the threshold must not lose them all. So traffic that starts in the very second that a first load ends still meets cold nodes, for about 30 s.

**A restarted node had rehearsed the wrong code.** The rehearsal called the searcher with a checkpoint of its own, in a few shapes, and left out HTTP. The compiler inlines the
only callback that it has seen and prunes branches that were never taken, so we expected most of its work to be thrown away at the first shopper. We did not count the deoptimisations; we changed both and measured.

| option | verdict |
| --- | --- |
| Fetch recent searches from a peer | Reasoned. The likeness is perfect, but it is a new message, and after a power cut nobody has any. |
| An in-memory channel into the routes | Reasoned. It would warm other classes than the sockets use. |
| The node's own port | Reasoned. It needs a key and a certificate that it trusts, and shows in the metrics. |
| **A second listener on loopback, with a random key** | Built. It runs everything but TLS. The searches now have slips, cut words, several values, ranges, counts and second pages. |

A replica was restarted under 60,000 updates a second, and given its share as soon as it was ready. One run each.

| | its share, searches/s | rehearsed | refused after it was ready | p99 in its first seconds, ms |
| --- | --- | --- | --- | --- |
| Direct calls | 10,000 | not counted | 20,500, and it left the rotation twice | 396, 377; usual after 13 s |
| Through HTTP, one connection | 9,000 | 10,800 | 919 | 279, 43, 20 |
| Four connections | 6,000 | 54,600 | 47 | 113 for a few seconds, then usual |

Other changes to the replica's tail landed between the first row and the second, and the third had less load, so the table overstates this one. Under a full write stream the compilers seldom go quiet, and the rehearsal mostly runs its 20 s.

When all nodes start at once this does not help. None is ready, so the balancer sends shoppers anyway, and eight busy loops share the cores with the compilers. After two power cuts at
150,000 searches a second, p99 needed 45 and 55 s. Refusing reads until warm might give 30, ten to take over and twenty to rehearse, with nothing answered meanwhile. We did not try it. We expect that the
real cure is to keep the compiler's profiles across a restart.

## With partitions, the rehearsal waited for the network

A rehearsed search was gathered like any other. On 43 machines with 20 partitions, the ten nodes whose logs we read had finished 343 to 1,047 searches in their 20 s.
Builders did not rehearse at all, since they passed for primaries. The cluster then refused most searches for 15 s.
By reasoning, it would also have harmed a running cluster: a new row of 20 nodes keeps 80 searches open, and they all go to the warm rows.

| option | verdict |
| --- | --- |
| Pace the gathered searches | It spares the others, and warms nothing. |
| Have gatherers copy real asks to a warming node | Reasoned. The likeness is perfect, but after a load or a power cut there are none. |
| Answer for the other partitions from a stand-in | Reasoned. The compiler would learn the stand-in's classes, and nothing would warm the ask channel. |
| **Gather from the node's own partition alone, and send a trickle through HTTP** | Built, as `OwnPartitionClient`. A whole row sends the others at most 1,000 searches a second. |

The first version waited for the trickle's answers. At 100 ms each, those would have held all its threads, so now nobody waits for them.
After a restart with 400M listings in 24 partitions, 44 logs showed 17,000 to 35,000 searches in 11 to 21 s. That includes the changes below.

A node also counted the searches that other partitions refused as its own shedding. So one busy node could take its whole row out of the rotation, and give the others more to shed.
In that run nodes left 23 times for shedding. With partitions only the asks that a node sheds itself now count.

## A standby had never written

A standby replays finished segments, so it meets its first batch in the interpreter, with all of the takeover's backlog. The rehearsal now runs 200 batches through
a flush and throws the commits away (`DryRun`). After a handover to a node that had never led, the first batch of 9,000 lines took 0.71 s before, and 0.31 s after.
The old builder took 0.2 s. That is one run of each, with two partitions on four cores. The primary's group holds no listings, and still does not rehearse.

## The compiler's work is the floor

A standby with 1.5M `market` listings was killed and started, with no writes. Once it was ready, 16 connections searched it flat out. It shared four cores with that client, on a crowded machine,
and its final speed varied from 21,000 to 32,000 a second between like runs. Each row is one run.

The optimising compiler needs 50 s of processor time, so four cores cannot be done in under 13 s. Most of that went to methods that only call others, such as `MatchTiers.near` and `Planner.plan`, each of which inlined the same callees again.

| options | optimising compiler, s | ready after, s | 20,000 a second after, s |
| --- | --- | --- | --- |
| None | 50 | 22.5 | 28 |
| None, with a shopper for each core | 51 | 22.2 | 34 |
| JDK 25's cache of classes and profiles, searched from 12 s on | 46 | | 30 |
| Four such compilers instead of two | 50 | 22.5 | 28 |
| Those, and `MaxInlineLevel=6` | 44 | 23.0 | 35 |
| Those, and `InlineSmallCode=600` | 28 | 20.1 | 24 |
| Those, and `FreqInlineSize=100`, `InlineSmallCode=1000` | 20 | 23.1 | 27 |
| **The last two options, two compilers, a shopper for each core and the new rule below** | 21 and 23 | 17.1 and 20.2 | 23 and 26 |

We had expected kept profiles to be the cure. They are not: they save the counting, and the compiling is the cost. The incubating vector module also keeps that cache from linking classes ahead.

Less inlining might cost speed later. In one pair of runs with 700,000 listings, 12,000 updates and 3,000 searches a second, it gave 3,040 searches for each second of processor time against 2,810,
and the primary took 0.79 cores against 0.96. Both were still compiling a little, which favours it. In their first minute they refused 52,000 and 91,000 searches. The options are for nodes alone, so that no comparison runs Lucene under them.

## Ready by measured speed

The rehearsal used to end when the compilers went quiet, which under writes they seldom do. It now ends when two seconds have made its typical search less than a tenth faster.
Speed alone would not do: it stands still for seconds while methods queue, as at 1,826, 1,771, 1,479 and 1,477 µs in a run that ended near 800. So the compilers must also be using under three quarters of a core. It still ends after 20 s at the latest.

**The aim of 80% of full speed within 15 s is missed.** It took about 25 s here. Real searches still gain for some 8 s after the rehearsal, with little compiling. We did not find out how much of that is cold caches.

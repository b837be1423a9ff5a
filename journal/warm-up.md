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

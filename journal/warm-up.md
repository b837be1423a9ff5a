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

## What is still cold

The rehearsal calls the parser and the searcher directly, so Netty and the routes are compiled under the first real traffic. That, with the driver's
opening burst, is the likely cause of the misses that remain. Rehearsing through the node's own socket would mend it, but it needs a key and
would show in the metrics. Exports are not rehearsed either. Prefixes and typos are, in one search of six each, since a
node learns its words for typos only when asked; what that buys was not measured.

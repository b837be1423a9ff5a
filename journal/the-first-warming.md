# Why a shop's traffic is shed at 70% of flat out

## The problem

At 70% of its flat-out rate, `shop` [held a p99 of 20 ms in one run of three](runs/shop-against-0.3.0.md). The others shed reads within ten seconds. We suspected a large merge's cold output: its tables and its page faults.

## How we looked

The same driver ran against a replica of two cores, with 0.4M to 1.5M listings and 30,000 updates a second, on a crowded machine. That is half of the real trial or less, and each finding is from one or two runs.
The replica was profiled in slices of three seconds, and logged its collections and each compiled method that it threw away (`-Xlog:gc,deoptimization=debug`).

**The suspicion was wrong.** In the seconds after a warmed output was swapped in, building tables took about 5% of the search threads' time, against 2% otherwise. Page faults took under 1%.

## What we found

| cause | evidence | |
| --- | --- | --- |
| **Warming threw away the compiled searches.** | In the second that the first warming began, 36 compiled methods were dropped. Flat out fell by a third for six seconds, though the copy had its share in that. The next large merge cost about a fifth. | Mended |
| The compiler had not finished. | It needed about 65 core-seconds, and got half a core beside saturated loops. | [Less inlining](warm-up.md) halves that. On a tape of `shop` we measured 46 s against 22 to 28, for searches 1 to 5% dearer. |
| Compiled code started marking cycles. | Their last pause took 50 and 63 ms, where a young collection takes 7 to 20. | `-XX:SweeperThreshold=50`. Its gain was not measured alone. |
| A sort against the rank built its prefix slowly. | `popularity:asc` ran for 1.9 s on a cold node. Every doc was the best so far, and moved all the others. | Batches are now sorted and merged. The first 100 such searches of a cold JVM took 0.49 s in place of 0.69. |
| The kernel kept both loops on one core. | For 0.75 s each ran half of the time and waited the other half, and reads were shed just then. | Left. The machine's load was 67, so this is probably not what a machine of its own does. |

### The warming

The compiler specialises a method for the classes that it has met. The warmer brought two new ones into every part of a search: its own `SearchContext`, and `List.of` one segment, where a snapshot has a list of another class.
The first search to leave its loop did the same to nine large methods, which had inlined the context's check.

| option | |
| --- | --- |
| Do not warm | Reasoned: a cold output costs 2.5 times for half a second, which alone breaks the p99. |
| Have the rehearsal warm a segment too | Reasoned: exports and long searches would need the same, and every check would stay a dispatch among several classes. |
| **One class of context for all searches, whose check is never inlined; a list of the usual class** | The first warming then dropped 6 methods in place of 36. |

## The worst time until searchable

It had risen from 256 to 491 and 515 ms, and we had blamed the merges' giving way. We saw no merge hold the replica's loop for 40 ms, though ours were a quarter of the size.
That driver times a get, which queues with the searches. In one run the server's own histogram had gets of over 250 ms, as long as the worst time that the driver reported.
A late read lets others pass for up to 500 ms, which fits both figures. So they probably show the overload, and not a replica that lags. That is not proven.

## What is not shown

**No run here held 70%**, before or after. The driver shared its cores with the primary and was itself 4 to 6 ms late, and the loops often waited for a core. Whether the target is met needs a quiet machine.

## What writes cost such a replica

All threads but the loops and the compiler took 0.27 of its two cores. Of that the node's loop had 30%, the peers' network 22%, copies and warming 15%, checkpoints 7% and syncs 6%. Applying records was a quarter of the loop.
So incremental checkpoints would gain about 1% of the replica, and a free replay about as much. Neither was built.

# Running all the suites at once

## The problem

The whole check took 44 minutes on 32 cores, and the aim was 30, with a pre-check in 10. Nothing recorded a class's time.
A review blamed the order: Maven starts the tests of clusters only after five modules' unit tests, and runs them five at a time by the alphabet.

## What was built

`bin/test` builds once, and `.ci/suite.py` then runs JUnit's console launcher for each class, longest first, in three pools: clusters, other tests that keep time, and tests that only compute.
The last have the idle priority. It prints every class's time. Maven alone could not do this, since its reactor orders tests as it orders builds.

## What we found

**The run is bound by the processors, not by its order.** With all suites started, the machine was over 95% busy in nearly every reading. So the review's guess, and mine, was wrong.

| work | measured | core-minutes |
| --- | --- | --- |
| 3,520 seeds with partitions | 4.2 s each | 246 |
| 9,600 seeds of one cluster | 1.1 s each | 171 |
| 3,200 seeds of the store | 0.3 s each | 16 |
| The weakenings | | over 31 |
| 63 classes of cluster tests | 15,800 s in all, eight at a time; 10 to 17 cores for 35 minutes | about 500 |
| The checked build | 145 s | about 10 |

Thirty minutes of 32 cores are 960 core-minutes, and these alone are about 970, before the unit tests and scenarios. They were measured on a full machine, where a core does less.
In the tests of clusters, 41% of the nodes' time went to the JIT compiler, and 19% to their main threads as they start.

**No whole run on a quiet machine has been timed.** The one that ended took 2,618 s. It shared the machine, its launches were held for five minutes, and its seeds and most of its tests of `store` and `verify` were stopped and run beside it on later code.

| tried | result |
| --- | --- |
| A JVM for every class | The 63 classes of `index` took 3,478 s on a crowded machine, since each compiled the product anew. Short classes that only compute now share a JVM in tens. |
| Every test of `index` and `fuzz` at the idle priority | `FuzzTest` and `CollidingKeysTest` starved and timed out. A class that mentions a timeout now runs at the usual priority. |
| Eight clusters at once | 61 of 63 classes passed. `GatherOverloadIT` answered nothing in 10 s, while 32 threads of seeds ran beside it at the usual priority. It passed on a calm machine, so starvation is likely, and not proved. More forks gain nothing on a full machine, so there are five again. |
| Dropping the tests' `tessera.home` | Every test of a cluster failed for half an hour. I had searched only the tests for it, and `bench` reads it. |

## What is left to try

- Seeds with partitions cost four times the others. Nobody has profiled the simulator, whose invariants run after every task.
- A class-data archive or an ahead-of-time cache for the nodes, and the first compiler alone in tests that judge no speed.
- `EarlierReleasesIT`, the two tests of upgrades, `ReleasedDataIT` and two of Kafka take 800 to 1,900 s each. The Kafka tests still start a broker each.

## What the first whole runs of 0.6.0 found

| failure | cause |
| --- | --- |
| 22 seeds with partitions | The checker forgot a rise of the formats when a new cluster was founded after it. None of the first 500 seeds did that. |
| Seeds 1077 with partitions and 7510 without | The oracle did not judge a held put again when a `restore` brought only patches. The product does. |
| Seed 5360 | Both reachable copies of a file were rotten, and that showed only after a forced claim. The refusal was true. The check allowed no refusal after a claim, and counted copies behind the cut. |
| `ExpiringDataTest` | A real regression: once a kept-out put was held, it was refused when absent listings had a third of the disk. For an id that is remembered already it now has a delete's share. |
| `BrowserKeysIT` | A cursor's head gained a byte, and the test cut it at the old place. |

A few hundred seeds had passed after each change, and found none of these.

### The review of those mends

A model that wrote none of them read them, and ran nothing. It found two faults, which are open and in the README.

- **I bent the oracle to fit a bug.** In seed 1077 a filter of version 30 kept out a put of 29, `forget` erased the filter, and a restored patch of 39 brought the put back.
  A plain patch of 39 would not, nor would the order of versions. `Versioning.restore` should revive the put only if its filter still exists or the patch is older than that filter. The oracle must then follow.
- **The larger share lets late puts keep real deletes out,** since they can fill the reserve between a third and a half of the disk. They need a ceiling of their own. `ExpiringDataTest` reaches 43%.

The changed check of forced recovery has a gap: it asks whether the node knew of damage before the request, and not before the claim. It judged the other changes sound.

## With the executor, followers, vectors and the feed

One run at `88d9e9db` took 3,089 s on 32 Ice Lake cores, **without the campaigns of seeds**, which were ended after 35 minutes so that the rest could finish. A seed of one cluster took 2.3 s there, against 1.1 on the earlier machine. We did not find out how much of that is the machine.
The campaigns get only idle cycles, and would have met the limit of 3,000 s for a job, so that is now 4,800.

| failure | cause |
| --- | --- |
| `TornMergeTest` | Its recording needs a log with one merge, and runs of changed ids have merges of their own. It now keeps none. |
| Two weakenings of freshness | They changed a line that no longer decides freshness. The check of quotes cannot see that. They now change the line that does. |
| `GatherOverloadIT`, twice at a load of 80 to 100 | It answered 0 and 4 requests under overload. It passed once on a calm machine. It failed so before, and starvation is still likely and not proved. |
| `ProxyIT`, once at that load | HAProxy's check took the one node for unready. It had probably left the rotation for lack of CPU, but its log was not kept. Not mended. |
| `GatheredLimitsTest`, twice in earlier runs | It replayed an export's last share, which is probably empty if a cold first one ran out of time. It now replays the first. |
| `RollingUpgradeIT`, `PeerNetworkTest` and `RelevanceTest`, in an earlier run at a load of 200 to 300 | A handover went to another node, a message did not come in time, and a read passed its 10 s. All passed twice later. |

A model that wrote none of them read the three changed tests, and judged them as strict. No test now tears a merge of ids at each step.
A profile of 96 seeds with partitions was flat, but for the rare wait of 11 minutes for spare files. The invariants took a fifth.

## A whole check that failed for want of processors

`6f097f8c` took 4,580 s on a slow machine, and four jobs failed. One was [a seed](bugs/checker-took-a-replaced-lag-limit.md). The output that we were shown was cut to its last 12 KB, so we know the cause of only one of the three tests of clusters. The run now ends with a short summary of every failure.

In `CommandLineIT` an idle primary was silent for 4 s at its first write, and was rightly replaced. On a calm machine that write takes 0.36 s, in which the loop loads 370 classes. So that node had about a fifteenth of a core.
`MovingIT` and `RandomRequestsIT` passed afterwards, the first on two cores. We take them to have starved too, which is not proved.

| likely cause | mend |
| --- | --- |
| Linux shares the cores by session, and each server starts its own. A test that starts fifteen JVMs took fifteen shares from the other tests' clusters, and `nice` did not bind the servers of the known issues. | Each job has a cgroup, and so one share. That also ends whatever it leaves running. |
| The idle priority does not protect a core's other half, nor a machine that its host slows as a whole. | Clusters start only once the other jobs have all started and the machine is under 60% busy, or those jobs are done. |

A cluster of three nodes costs 32 s of processor time to start, and half a core while it idles, since its heartbeats are still interpreted. With the first compiler alone, and threads for four cores, that was 24 s. We kept the nodes' real options, and gave that one to Kafka's JVMs.

With those mends, `116849d9` took 45 min 37 s on 32 fast cores, of which the build took 151 s and the campaigns 904 s. 9,362 tests passed, and no test of a cluster starved. The three failures were a checker's mistake on one seed, and [the chart's two rehearsals](kubernetes.md).
The aim of 30 minutes is missed: the clusters take about 28, with the machine often under half busy.
A model that wrote none of them read the changes to `ServesWithinLag`, `Standings`, `PinsTest`, `Comparison.clear` and `ExportEndingsTest`, and accepted them.

## A test that weighs the heap

In the whole check of `75a96814`, `KeptHeapTest` saw the heap grow by 3.5 MB, where it expects 4.2 to 10.5. It shared a starved JVM with nine other classes. By itself it gave 5.1 to 5.4 MB in three runs, and 5.6 in the same bundle again.
It takes the difference of two readings of the whole heap, so whatever an earlier class has left, and is freed in between, counts against it. **That is our reading, and was not reproduced.**
A class that calls `System.gc()` now gets a JVM of its own. The test's limits are unchanged.

# A relay tree for a thousand nodes

The tree was designed for 1,000 nodes and had run with 13. Its steady state was sound: each node talks to a parent and four
children. Everything that happens *outside* the steady state went to the top. The figures of today's tree are in
[Scale](runs/first-release-scale.md).

## How we knew

Reading the code for work that grows with the node count gave five suspects. We then counted, in the simulator, how many
different nodes call the busiest one (`LargeClusterTest`).

| event | before, 400 nodes | after, 400 | after, 1,000 |
| --- | --- | --- | --- |
| All start at once | 399 | 57 | 69 |
| The primary is cut off | 399 | 43 | 42 |
| A tenth are killed | 123 | 16 | 18 |
| `GET /v1/cluster` | 399 | 24 | 24 |
| The top third are cut off, for 6 s | not run | 77 | 76 |

The simulator has no CPU, so there the old code still settled in two seconds, and it was tempting to call the storm harmless.
On 299 one-core machines it was not. Started together on the old code, **one** node was serving 14 s later, when we stopped
them. The primary had 1,500 sockets, and had changed its standbys five times. On the new code all 299 served within 4.6 s. (Those two runs' records are lost. A later one had 286 serving within 5 s.)

## The bottlenecks

| what | why it grew | now |
| --- | --- | --- |
| Looking for a parent | A node without a well parent probed its ancestors, the top level and the primary, ten times a second. At start-up and in a failover that is every node. | Only the top two levels turn to the top. The others try their parent, their grandparent and six strangers. |
| Watching the primary | Every node that found it silent polled the group ten times a second, and after 4 to 8 s any of them could claim. | A node holds back 100 ms for each node ahead of it, beyond the first twenty. The sum is a harmonic series: about 40 polls a second at 1,000. |
| The age of freshness | Each level adds up to a heartbeat. At the fifth, a healthy parent's word is up to 550 ms old, and 600 ms counted as unwell. | The limit grows by 200 ms a level. Silence is timed apart, and is 600 ms at any depth. |
| `GET /v1/cluster` | It asked every node directly: two connections each, kept for a minute, with beats. | It asks 24, and they gather their subtrees over the connections that exist. |
| Joining | Each try opened a session on all three coordinators, and opening one is a write. 299 nodes that waited for `init` held 5,000 sockets on a coordinator and used 0.55 of a core there. | The try uses the node's lasting session. Polls of the registry slow down as it grows. |

## Options that lost

**Ancestors alone, with a slow look at the top.** This was the first plan. Names that sort together often share a zone, and the
first names are the top of the tree, so a lost zone takes all of a node's ancestors at once. Its orphans would wait 15 s for the
registry, and refuse reads after 5. Six strangers, drawn from the node's name, make an expander: every node is a candidate for
about six others, and a third can be lost.

**A new random stranger for each probe.** It spreads as evenly, but each is a new pair of connections that lives for a minute. A
long outage would connect everyone to everyone.

**Moving to the first well candidate.** After a failover the grandparent hears the news a heartbeat before the parent, so every
node would leave a sound parent. A node below the second level now gives a parent that still answers the time that the news
takes.

**A tree that is stable under change.** Places come from the sorted registry, so one departure shifts all later nodes. We
considered a hash trie, which is deeper and uneven at 13 nodes, and slots kept by the coordinators, which every node would
contend for at start-up. We kept the heap: a move is made only to a parent that has just answered, so it interrupts nothing.
Killing 10 of 100 nodes caused 41 moves, and no write took over 340 ms to become searchable.

## Degree against depth

We ran 286 one-core machines at 1,000 updates/s with `RelayTree.DEGREE` at 2, 4 and 8, and `Children.MOST` at twice that. Each row is one run on `59004f0`. Lag is
what the nodes report, sampled on all of them for 20 s. It is a bound, which adds the heartbeats' age at each level, and is what the lag limit judges.

| degree | levels | a parent's outgoing MB/s | send to searchable: median second, worst, ms | reported lag: median, p99, ms | loading 50,000 listings |
| --- | --- | --- | --- | --- | --- |
| 2 | 8 | 2.5 | 56, 176 | 365, 563 | 18 s |
| **4** | 4 | 5.1 | 47, 115 | 218, 367 | 15 s |
| 8 | 3 | 12 | not measured | 196, 377 | 42 s, with a needless takeover |

We expected depth to cost latency. It hardly does: four more levels added 9 ms. What it costs is the bound, about 40 ms a level at the median, and one slow relay holds up more nodes. At 2, four nodes
refused reads just after the load.

Width costs much more. A parent sends everything once to each child, and at 8 the one-core primary could not both load and do that. It went silent for 1.5 s and was replaced, and every replica passed the
lag limit. The load then overran the timetable, so the driver's figures and its check were lost. Other tenants may have had a part in that; we did not repeat it. At production rates the arithmetic
decides anyway: four children take 245 MB/s, and eight would take 490.

So 4 stays. It also leaves the primary two children that relay, beside its two standbys.

## A restart that never ended

At 1,000 nodes everything passed but the last event. All nodes were killed and started at once, and 75 s later there was no primary. At 286 that had taken 9 s, and the simulator, which has no CPU,
passes a start of 1,000.

The old primary and its standbys were all running, and each said that it was waiting for the others. The old primary's process had 700 sockets 8 s after the start, and 1,290 after 75 s. Its machine had no idle time: the network's
tunnel and the host took most of its core, and the JVM got 15%. Three things that were each harmless added up:

| what | why it mattered | the change |
| --- | --- | --- |
| A node that has no registry after 1 s turns to the group, in case the coordinators are down. | With 1,000 nodes each fetching 1,000 entries, reading it takes longer than that. An empty start does not show it. | It waits 10 s. |
| A connection stays for a minute after its last message, and beats four times a second. | One probe costs the group 480 beats, on two connections. | It stays 5 s. |
| A node holds back 100 ms for each one ahead of it before asking after a silent primary. | We had counted the polls, 40 a second, and not the connections. Each of the first 600 nodes asked often enough to keep its own open, so the longer the outage, the worse the crowd. | It holds back 500 ms. |

With all three, the same disks were started at once again, and all 1,000 served after 27 s. We had time for one run, so we do not know what each did, and the coordinators had been restarted too.
The crowd was not prevented. It came at 10 s, from nodes that still had no registry: the old primary had 1,385 sockets, took 9 s to finish its claim, and was replaced by a standby that had 130. A better
cure is to tell a coordinator that is slow from one that is down, and to turn to the group only for the second.

The price is that a node that restarts while all coordinators are down looks for a parent after 10 s. The constants are `ParentSearch.REGISTRY_PATIENCE`, `PeerNetwork.IDLE_LIMIT` and `RelayTree.TURN`.

## A thousand nodes on 286 cores

While waiting for machines we ran 1,000 nodes on the 286, nearly four to a core. It did not work: most nodes passed the lag limit, and the driver died while opening connections. It did give a fright. At the end the
nodes' hashes of one snapshot differed in over a hundred ways. Our script had hashed refusals as if they were answers: every one of the 776 odd nodes had fenced itself since its restart, and all 223 that had not agreed. The script now repeats a refused read.

## A link that is only just too slow

On 13 machines under `market`, two replicas were 12 to 19 s behind and refused every search for a whole run, with their cores idle. We had timed three links of
each machine beforehand and dropped the slow machines, believing that slowness belongs to a machine. It belongs to a pair, and to a direction: from their parent
we afterwards measured 41 and 49 MB/s, and back to it 150 and 212. The stream was 42.

Neither changed its parent in those six minutes, though their links to each other carried over 210. Pulses have a connection of their own and are tiny, so they came on time
and the parent seemed well. The simulator shows the same when only records and files are throttled, to 80% of their rate (`RelayTest`).

| option | verdict |
| --- | --- |
| Shun the parent, as for one that sends nothing | Reasoned. That lasts 3 s, and then the node goes back to its rightful parent. A longer shun would orphan a node that has no other. |
| Time the links beforehand | Reasoned. It costs what the stream does, and says nothing of the load to come. |
| Leave when the lag has risen for some seconds in a row | Reasoned. A link with little to spare stalls at each large merge and recovers between, so the run is always broken. |
| **Count the half seconds in which the node trails its parent and does not gain** | Built (`SlowLinks`). Four in about 15 s make a verdict. It only ranks parents, so an orphan still takes any. |

On twelve machines whose links carried 50 to 300 MB/s, four nodes left their links during a first load, each 0.2 to 2.5 s after its verdict. A node cannot tell a slow link
from its own slow disk: with that capped, one blamed four parents in 12 s. It then sits under the wrong parent for two minutes, which did no harm that we could see.

The same runs showed a second fault, once the waits were logged. Nodes on links of 65 to 95 MB/s stalled for 0.3 to 2.7 s at files of 50 to 315 MiB. Only the largest merge in flight was
awaited at a slow link's pace, and the others got four times what the first standby took. With a standby on a link of 250, that is too little for two slow hops. Giving every file of 32 MiB or more its time at
16 MiB/s left waits of 250 to 500 ms for the files of 22 MiB, about twice a minute. So that now starts at 16 MiB.

That wait has a price that we have not isolated. Under `relist`, with the stream at 45 MB/s on links of 65, a search met 71 segments and a fifth of searches were shed. Merges that wait for replicas which
are always late may be part of that, as they were before the graces were cut. The next step is the same run with the wait only for the largest file.

## The ladder again

At 286 one-core nodes this release [did worse](runs/first-release-scale.md#020-at-286-nodes) than 0.1.0 had on other machines, and a failover held writes for 12 s. There were 42 verdicts of a slow link, where we suspect slow cores.
The new primary had 676 sockets. Two things may have sent them there, and neither is tested: strained nodes poll others for their fitness, and the driver now asks every node twice a second whether it is ready.
The next run should have 0.1.0 on the same machines, and log who calls the primary.

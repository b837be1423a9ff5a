# One owner of health

**Problem.** Dead nodes were handled well, and slow ones were not. A model tester starved 0.5.0's primary of CPU. It said so, left the rotation and kept its role, and the median acknowledgement went from 22 ms to 400.
A builder whose syncs took 250 ms kept its role too, and a fifth of all `fresh` reads were refused. A replica with slow syncs stayed ready.

The cause was that each judge saw one symptom and had one remedy. `NodeLoad` saw a late loop, and only readiness read it. `StallMeter` saw waits of over 200 ms, and only the handover read it. Nothing told the choice of standbys.

## What is measured

| option | verdict |
| --- | --- |
| The time of a write, against a limit | Reasoned. No limit suits both a first load and lone puts, and no standby has a figure to compare. |
| The primary compares the builders' votes, as `58ce59d5` did | Read. It must scale by lines and bytes, excuse merges and filters, and cannot judge the primary or a replica. |
| A fixed job of CPU work, timed on every node | Reasoned. It burns CPU on a sound cluster, and misses disks and links. |
| The kernel's pressure files | Reasoned. They are a list of causes, are absent in many containers, and miss a paused process. |
| **Each node times the steps that all nodes take: a turn of its loop, a sync and a round trip** | Built, as `Pace`. Nothing need be scaled by work, and a node of any role can be compared with any other. |

Each figure is the median of nine samples of 250 ms, so one pause or long sync moves none. A sync and a round trip include two turns, which are subtracted.
A step is three turns and a sync, and for a leader also the round trip to its nearest peer. It is slow from 75 ms, if that is also four times the peers' step.
With 16 busy loops on its core a real primary's turn took 127 ms, and its standbys' 0. With 2 to 3 times as many threads as cores on the whole machine, turns took 3 ms.

A node that has no reason to sync, such as a plain replica, would always seem quick, and on a cluster of slow disks the standbys would leave. So a node that compares itself asks its peers to time syncs too, and until they have, theirs count as its own.

## What follows

`HealthPolicy` owns the meters and one poll of the peers. `Rotation` and `Succession` are its two verdicts.

- A slow node withdraws. Balancers, gatherers and children already turned from a withdrawn node. Now its leader also prefers another standby and sheds no write for it, and no handover or takeover chooses it while there is another.
- A slow leader hands over to a standby that is four times as quick, if a second is too. It must be slow in every poll for 6 s, which no single sync can make it, or for 2 s if its step takes 300 ms.
- A flush that gets no CPU time for 15 s counts as a hung disk does. One that computes may take as long as it needs.

| it could be blamed for | what prevents that |
| --- | --- |
| A load or a disk that all share | The comparison. |
| Its own work as the leader, which would follow the role | Late turns do not count while the process has half of its cores, or its loop an eighth of one. A starved process gets neither. |
| Having the most work on a host that all share | Late turns do not count beside a peer whose own turns take 6 ms. |
| Any other load that follows the role, such as a link that the log fills | A node says for 20 s that it has given way. A successor that is slow within 10 s, beside that node, stays until it has been quick for 10 s, or for 15 minutes. So such a load costs one handover. |
| Cold code | It is CPU work, and a leader has 10 s of grace. |
| Slow standbys | Only the nearest peer's round trip counts, and they report their own slowness. |
| Distance that an operator has chosen | A named leader's round trip does not count. Nor does any node's for the rotation. |

A node of 0.5.0 tells only its mean wait, which stands in for its pace, and is told ours in that form. Takeovers pass over a slow node only once all who answer run this release: two releases that ranked differently would each wait 4 to 8 s for the other.

## Counts

| | before | after |
| --- | --- | --- |
| Classes that call a node or leader slow, by a threshold of their own | 5: `StallMeter`, `PrimaryHealth`, `NodeLoad`, `Readiness`, `LinkCongestion` | One threshold, in `HealthPolicy`; `LinkMeter` keeps that of a full link |
| Watchers of the commit point | 2: `PrimaryHealth`, `CommitWatchdog` | 1: `CommitMeter` |
| Polls of peers about health | 2 | 1 |
| Measures of the loop's lateness | 2 | 1 |
| Constants of time in `cluster` | 232 | 237 |

So there are fewer judges, and no fewer timers: three went, and the new rules brought eight. `FailureDetector` stays apart, since a silent primary can report nothing. `FarZoneDetector` and `CommitPace` stay as meters, and `LinkHandovers` moved under the policy unchanged.

## On real processes

One run each, on a machine with two to three times as many busy threads as cores, so trust ratios only. Open-loop clients followed readiness and repeated nothing.
One partition had five nodes, 80 batches and 300 searches a second; two had three rows, 30 and 150. Each fault lasted 22 to 24 s. No search failed in any row.

| fault | unready after, s | ack p99 in ms: calm, from 15 s on | longest gap in acks, s | failed %: writes, `fresh` |
| --- | --- | --- | --- | --- |
| **One partition,** before the rule for grave cases | | | | |
| A planned handover | | | 0.92 | 0, 0 |
| Primary, syncs of 150 ms | 2.1 | 146, 214 | 1.85 | 1.9, 1.9 |
| Primary, syncs of 500 ms | 1.8 | 49, 67 | 2.50 | 19, 0 |
| Primary, 20 busy loops | 2.7 | 130, 100 | 1.17 | 0, 34 |
| Replica, 40 busy loops | 2.0 | 80, 45 | 0.09 | 0, 1.7 |
| Replica, syncs of 500 ms | 2.5 | 61, 55 | 0.13 | 0, 0.9 |
| **Two partitions,** with that rule | | | | |
| A builder's planned handover | | | 0.59 | 0, 0 |
| Builder, syncs of 150 ms | 1.9 | 82, 71 | 0.60 | 0, 0 |
| Primary, syncs of 500 ms | 1.9 | 58, 130 | 1.00 | 0, 0 |
| Primary, 30 busy loops | 3.4 | 57, 86 | 1.35 | 0, 14 |
| A partition's standby, 40 busy loops | 1.9 | 74, 78 | 0.24 | 0, 0.6 |

The rule for grave cases took the handover from about 7.5 s after the fault to 3.3. A node was back 3.5 to 4.4 s after its fault ended. In its first 3 s its searches' p99 was within a third of the others', so nothing was built to warm it.
Beside real nodes of 0.5.0, a slow leader of either release handed over to standbys of the other, and none moved when all were slow.
A primary behind a proxy that added 100 ms each way handed over within 7 s. With 60 ms it stayed, beside standbys that waited for cores.
Four nodes on three crowded cores, under twelve writers flat out and with 4% of the searches shed or late, had no handover and no takeover in ten minutes.

**Missed.** A starved primary fails `fresh` reads for the 3 s until it is replaced, which is 5% of a minute. Only a vouch that needs no turn of its loop would mend that. A leader that is slow needs about 1 s to answer the writes that it has, so its handover can pass a second.

## Wrong guesses

- The first scenarios put the same listing again and again. That logs nothing, so no sync was timed and no slow disk was found. An idle cluster indeed notices none, and needs none noticed.
- On real processes a starved primary left the rotation and came back twice in 4 s. It made the others lag, so "most are no better off". A starved node now stays out while the others merely struggle.
- Six seconds for every case let a starved primary fail a third of the `fresh` reads of 24 s, and one with syncs of 500 ms refuse 19% of the writes, since its merges fell behind. Hence the 2 s for grave cases.
- An eighth of a core for the loop was to tell a busy leader from a starved one. With two clusters overloaded on five crowded cores, it did not: they handed over 8 times in 9 minutes. Turns took 104 to 356 ms on the leaders, and 8 to 29 on their standbys.
  A wait for a core is multiplied by the length of the queue, so a ratio of turns says nothing once the peers wait too. With the rule for crowded peers there was no handover in 4 minutes of a worse overload, in which silence alone began 53 takeovers.
  The price is that a starved leader stays if its standbys are crowded too.

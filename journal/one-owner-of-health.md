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

## Wrong guesses

- The first scenarios put the same listing again and again. That logs nothing, so no sync was timed and no slow disk was found. An idle cluster indeed notices none, and needs none noticed.
- On real processes a starved primary left the rotation and came back twice in 4 s. It made the others lag, so "most are no better off". A starved node now stays out while the others merely struggle.
- Six seconds for every case let a starved primary fail a third of the `fresh` reads of 24 s, and one with syncs of 500 ms refuse 19% of the writes, since its merges fell behind. Hence the 2 s for grave cases.

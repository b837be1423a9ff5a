# What a node does about a link that fails

**The problem.** Model testers found six bugs that need only one bad link. A reader found their common cause: each class judged a peer by whatever traffic it saw, mostly what came *from* the peer,
and the transport gave connections up without telling anybody. So a one-way cut, or a link that loses only large packets, looked healthy.

| option | verdict |
| --- | --- |
| A builder that cannot hear the primary hands over | With a failed link between two zones it may take several handovers, and a partition's standby that cannot write is no better off. Not built. |
| Relay rounds as `WriteRelay` relays writes | Each kind of message needs its own relay, and each direction its own judge. Not built. |
| Send every message round a failed link | A standby would count as direct while all its traffic rests on a third node. The log has the relay tree for that. Not built. |
| Ping all links all the time | The tree exists to spare a large cluster that. Not built. |
| **The transport reports, `Reachability` pings only failed links, and what may cross groups takes a detour** | Chosen. |

**Finding out.** A sender judges only its own direction, so one-way cuts need no special case. A receiver that got nothing since its last sign of life says how many frames it has.
If that falls short for 2 s, the sender gives the connection up, as it does a silent one. Only the answer to a later 10 KB ping clears the link.

**Detours.** The same pings go by way of up to three nodes of each of the two groups, and the first to carry a large one is used. It passes the envelope on unchanged.
Nothing is sent twice, and `Network` has always allowed loss, delay and reordering, so no rule of safety changed.

**When no detour helps,** one machine loses large packets on all its links. `LinkHandovers` then asks for an ordinary handover, but only with evidence that a successor would do better.

Real processes, two partitions in three rows, a 4 KB write and a `fresh` read through every node about every 0.2 s, one run each. Seconds from the fault to the start of the last request that failed or took over 1.5 s:

| fault | writes | reads |
| --- | --- | --- |
| primary and builder, cut | 2.4 | 3.4 |
| the same, one way or the other | 1.6, 1.9 | 2.3, 2.2 |
| the same, connections reset | 0.0 | none |
| large packets lost from primary to builder | 0.2 | 2.3 |
| large packets lost from a builder to its standby | none | 4.9 |
| a builder gets no large packets (other nodes) | 10.2 | 10.3 |
| the primary gets none, or sends none (other nodes) | 3.5, 3.3 | 4.3, 3.8 |

**What failed.**
- At first every node sought detours to every dead peer. In `LargeClusterTest` that crowded the same few nodes, and 144 called each dead one. Links within the tree now get no detour, and an unused link no ping.
- A builder went on inviting a standby to which it lost large packets, which then never stayed with another parent. It now neither invites nor offers room to such a node while another child could feed it.
- The handover wanted two sound nodes beside the asker, so a primary of three nodes kept its role. The sweep on real processes showed that.

**Costs.** Three messages, a channel with its thread, and a new sign of life. A failed link costs up to seven small pings four times a second, and a large one for each that is answered.
A connection that delivers nothing for 2 s is now closed even if its signs of life arrive.

**What is left.** Until the formats have risen there are no detours, so `PrimaryRoute` and `WriteRelay` stay. They can go with support for 0.4.0.
`gather.Peer` and `CoordinatorClient` watch connections of their own, and still judge those themselves. Readiness does not read `Reachability`: a node with a detour works, and one that no large packet leaves stays ready while it can read.
Writes that were on their way when the link failed wait their 10 s.

**The other timers,** as a model later read them. None was removed.

| class | what it judges |
| --- | --- |
| `gather.Peer` | Whether a node has said within 0.6 s that it serves, and at which seq. A node that is reached well may not serve, and asks have connections of their own. |
| `CoordinatorClient` | Whether a quorum of ZooKeeper has answered. Those servers are no peers. `can_fail_over` and `can_lose_nodes` read this same judgement. |
| `GroupDirectory.Watch` | Whether a leader has lately said that it still leads. That sets only how often the others are asked. |
| `PrimaryRoute` | **Whether the link to the primary works, so this is a second copy.** Beside 0.4.0 there are no pings, and only its timer notices that the primary's answers are lost. |

The random runs have the sweep's single faults: `BROKEN_LINK` both ways and one way, `LARGE_PACKETS_LOST`, `SLOW_SYNCS` and `FULL_DISK`.
The simulated coordinators are one service, so a cut from them is `COORDINATOR_CUT_OFF` and a lost answer `COORDINATOR_UNRELIABLE`. One server's disk or MTU is not simulated.

# Ready means ready

On 13 machines a node said that it was ready for as long as it served at all. One whose link was capped stayed so for 15 s, with searches of 2 s. A relay that had
restarted got its four children back while it was cold, and when a lagging node was given a relay's place, the other relay carried eight for 37 s. The figures
below are from the simulator, which has no CPU, but for those of the last section.

## Who leaves?

| option | verdict |
| --- | --- |
| A fixed limit on lag or latency | Lost. Every node passes it at once in a takeover or a rush, and a load balancer is left with nothing. |
| The primary decides, with a quota | Lost. It needs every node's state, and the tree exists so that it has not. It also decides nothing during a takeover. |
| The slow node compares itself with eight others | Chosen. It costs nothing while all is well. A node that has left counts as unfit, so about a third can leave and no more. |

The signs are lag, a late timer and shed reads. Latency is not one: a read that waits for its token, or is merely costly, would take a sound node out.
A node that gets no answers stays, since it cannot tell its own trouble from everyone's, and the lag limit deals with one that is cut off.
With no word from the primary all nodes may be asking, so each then asks only those that it is probing anyway. `LargeClusterTest`'s limits on callers did not move.

The Java client never asked `/health/ready` of a node that answered, so for it a cold node was ready. It now reads `ready` in the list of nodes, and asks any node that has shed or been slow.

## Who gets children?

A pulse now carries its sender's condition and number of children. An orphan used to stay with whichever node answered first: of 13 nodes, one had six children 5 s after
a relay was paused. Now none has over four.

The first rule was never to move to a parent in worse condition. With all nodes cold, the surplus then stayed on the primary, which always counts as fit. At peak, when all
replicas are busy and the primary is not, that would have lasted. So after 3 s on a crowded parent a node takes a strained one too.

On the 13 machines, replicas on slow links changed parents as often as every 3 s. To a node whose own link is full every parent seems slow, and any other node answers sooner. With its
parent's messages 700 ms late, a simulated node subscribed anew 122 times in a minute. It now stays longer after each flight from a parent that calls itself sound, and moves fewer than 10 times.

## A copy

A joining node asked for eight chunks of each of three files at once, and those queue in front of everything else that its source sends. Copies now use the window
that merges' files already had, which grows only until chunks begin to queue. For 81 MB over a link of 40 MB/s (`CopyTest`):

| | longest round trip from the source | time to serve |
| --- | --- | --- |
| All that may be asked for | 210 ms | 2.04 s |
| The window | 38 ms | 2.09 s |

## A handover

Three timeouts that suit a dead primary failed writes in a slow handover: a write was held for 1 s, a deposed primary had 200 ms for its last answers, and the primary
gave up on its successor after 2 s. Lengthening them all would make a real outage slow to report. A node can tell the two apart without being told: an epoch that
ends while its primary is reachable and vouching was handed over. The successor cannot, since it stops hearing the primary when it claims, so `Succeed` tells it.
Held batches were also sent again every 25 ms, whole; now every 100.

## Hedges

The client sent a read to a second node after 100 ms only if the first answered nothing at all, and otherwise after 1 s. It now does so after three times the median. A high percentile
is the usual choice, but with two replicas of which one is slow it follows the slow one. The budget of one read in 20 bounds what hedges add to a cluster that is slow because it is busy.

## What real machines added

**A full link is invisible from inside.** With a replica's link capped below its stream, shoppers' requests queued in the link and took 0.3 to 5 s, while the node saw nothing but a lag that
grew slowly. It left after 7 s. Late pulses show the queue at once, but they may be the parent's fault, and then four sound children would leave together. So late pulses
only start a poll, and the node leaves if even the quickest of eight answers is late (`Congestion`). It is measured against the node's own quickest pulse, so a far node is not
suspected. In the next run the capped node left after 3 s, but for its lag, since the balancer had by then sent its shoppers elsewhere and the link queued less. So the new sign has been seen to help only in the simulator. On 286 busy one-core machines it took nodes out 12 times, and we do not know that their links were to blame.

**Leaving is a poor way to balance.** At 150,000 searches a second in round robin, the four slowest machines shed some of their share, left, and so gave all of it to
the others. They came back, shed and left again, for the whole minute, and 2.6 to 8.6% of searches failed. We thought of letting a node leave only when it sheds most of its reads.
By our arithmetic that is worse: four nodes that each refuse a fifth fail 7%. The cure is outside the node. A balancer that chooses the less busy of two failed 0.03% on the same machines.

**A rolling restart may hand over to a poorly linked node.** Two of three handovers held writes for under 0.9 s. The third went to a machine with 75 MB/s to its standbys, and held them for 2.7 s.

# Several groups in one cluster

400M listings need 16 partitions, each with the takeover, shipping and repair that a whole cluster had. The question was how to run 17 such groups under one cluster id
without copying that code, and without a cost that grows with nodes times groups. All figures here are from the simulator.

## Where does a node's group go?

It could be a field of the envelope, of the registry's entry and of the roster, or one field of `Member`, which all three hold. It is in `Member`. So any code that has a sender knows its group,
and a cluster of one partition, which leaves the field out, keeps its bytes.

`Node` heeds another group only for a list of messages, and never takes its epoch. A list of what is forbidden would have been shorter, but the dangerous messages do not look it:
`NodeReport` only answers a ping, and yet carries a roster, which its receiver learns. Epochs of two groups are often equal by chance, so the check of the epoch protects nothing.

Placing a node before `Node` is built would have made its group a constant. But an empty node would then not answer its health checks until `init` had run. So the group changes once, when an empty disk joins.

Earlier releases ignore unknown fields, so they would have joined the primary's group as if it were a whole cluster. A prefix makes the record unreadable to them.
On the disk, a longer slot in `identity` would have looked damaged to them, and been replaced. The slot keeps its size and raises its version, which they refuse.

## Finding the other groups

| option | cost |
| --- | --- |
| Every node polls each group's record and registry | 2 (P + 1) reads a node every 2 s: 3,500 a second at 204 nodes, and 65,000 at 1,000 nodes in 64 partitions (worked out, not built). News is up to 2 s late, and stops with the coordinators. |
| ZooKeeper watches | Quick, but each failover wakes every node, and a session can be stuck at a frozen server. Not built. |
| **One registry for all, and leaders from messages** | No new reads. The primary and the builders ask after each other, and the primary's name rides on the heartbeats of each tree. |

| idle cluster | `AskLeader` a second | heartbeats (`Probe`) a second | from a power cut of every leader at once to a saved batch for all partitions |
| --- | --- | --- | --- |
| 3 partitions, 12 nodes | 36 | 80 | 1.92 s, of which the takeovers took 1.82 |
| 16 partitions, 51 nodes | 192 | 340 | 2.07 s, and 1.91 |
| 16 partitions, 204 nodes | 192 | 1,870 | 1.99 s, and 1.83 |

A leader also asks the other group's members in turn. Otherwise a new primary and a new builder could each go on talking to the other's deposed predecessor.

The shared registry had two costs that we saw only on rereading. Each group's survey read the entries of all the nodes that had not answered it, which were now all the other groups'.
And each group spaced its eager polls by its own size. Both now count the whole cluster.

## Placement

Taking the smallest group at once, by compare-and-set, is free of races but not of bad luck: the last node of a row gets the only place left, whatever its zone.
Putting the zone first can leave a group with one node, which never serves. So nodes first sign in, and after 3 s of quiet any of them places all that wait, in one step.
In 20 orders of arrival for each of 7 shapes, every group was as equal and as spread as it could be. 204 nodes that started together were healthy after 3.7 s.

## What the simulator found

`bin/tessera-sim partitions` keeps each group to the invariants of one log, and all of them to `OneOrderOfRounds`.

- **An old write came after a newer one**, in 9 of the first 40 seeds. A batch that waited for a partition was passed by others, and applied seconds after its client had given it up and saved another.
  The two shared no listing, so it was tempting to ease the check. But the manual promises that writes take effect in the order in which they start. A batch that was passed now needs its client to be seen again (`QueuePlace`).
  The wait for that is 0.5 s and not the usual 4, since the node that is asked is often the builder that died.
  That left 3 of some 500 seeds: a batch that came back from a round went ahead of older ones that had been left out of it. Sorting them by id was wrong too, since a batch that is sent ahead gets its id early. They now keep the order in which they were first taken.
- **A partition refused reads for a minute** if its first election took more tries than the primary's. Its vouch for seq 0 named its own epoch, which no round had, and blocked the 1,024 vouches behind it.
  Our first scenario for it used a failover, and passed without the fix.
- **A sealed group could not restore a lost record**, though all its nodes were back. That has nothing to do with partitions, but each seed has four groups, many of two nodes.

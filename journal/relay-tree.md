# A relay tree for a thousand nodes

The tree was designed for 1,000 nodes and had run with 13. Its steady state was sound: each node talks to a parent and four
children. Everything that happens *outside* the steady state went to the top. The figures of today's tree are in
[Scale](../docs/scale.md).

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
them. The primary had 1,500 sockets, and had changed its standbys five times. On the new code all 299 served within 4.6 s.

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


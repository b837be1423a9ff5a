# Partitions

Use partitions when the catalogue does not fit on one machine. Listings are divided by a hash of their id, and one primary still orders all writes.
Any node takes any request. A batch is atomic across partitions, and an answer is the same for any number of them, unless a [limit](#limits) refuses it. If a partition cannot answer, the request is refused, and can be retried.

    bin/tessera cluster up --dir DIR --partitions 3 --replicas 2      # 12 nodes on this machine

    bin/tessera init --coordinators H1:P,H2:P,H3:P --partitions 16    # across machines
    bin/tessera node --name NAME --data DIR --coordinators ... [--partition N|primary]

## Groups

Each node is in one group. Each group has its own log, epochs and standbys, and [fails over](replication.md) by itself.

| group | its leader's role | holds |
| --- | --- | --- |
| The primary's | `primary` | The order of writes, idempotency keys and the configuration. No listings. |
| Partition 0 to P − 1 | `builder` | That partition's listings |

Every group needs two nodes to start, and three to take writes after losing one. So 16 partitions take at least 51 nodes in production.
`cluster up --replicas N` starts N + 1 nodes in each partition, and as many, up to four, in the primary's group.

A partition that cannot commit, or whose slow disks hold up others, delays batches for up to 4 s. Then its own get `unavailable`. Others go on until it trails by `--max-lag`, or by 16 MiB of changed configurations. Then all are refused until it is back.
Reads, `fresh` ones too, go on while each group has a leader, even a lone one that reaches the coordinators. One of several standbys may lack a write.

## Placing nodes

A new node without `--partition` waits until no other has arrived for 3 s, and 20 s at most. Those that wait then go to the smallest groups, spread by `--zone`. The primary's group gets at most four.

A node keeps its group by name, even with an empty disk. A disk of another group is refused.
To move a node, stop it, run `tessera remove NAME`, and start it on an empty directory.

## Reads

The node that takes a read asks one node of each partition, its *row*, at the newest snapshot that all of them have. It prefers itself, and then its own `--zone`. Spread clients over all the nodes, and the rows get even loads.

| when | a read |
| --- | --- |
| A node of the row fails | Goes on with another node of that partition, at the same snapshot. So does an export. |
| One is much slower than the others | Also asks a second. Such second asks are at most 5% of all. |
| One stays slower or busier than another of its partition | Moves to that one, for a growing share of reads. |
| The row answers over 2,000 searches a second | Waits up to 6 ms, to share packets with others. |
| The row is overloaded | Waits at its node, or gets `overloaded` there before it costs the partitions. Exact counts queue apart. |
| A whole partition is down, or past `--max-lag` | Gets `lagging`. |

A lost node's load falls on the others of its partition. So keep two rows under half of their capacity, and three under two thirds.

A cursor or an export on any node keeps its snapshot in every partition. An export that has begun waits 10 s for a partition that refuses it.

## Operating

| | with partitions |
| --- | --- |
| `/v1/cluster`, `tessera status` | Lists every node with its `partition`, which is `null` in the primary's group. `groups` has each leader, and `listings` the total. `can_fail_over` holds only if it does in every group. |
| `/v1/status`, `/metrics` | Describe one node: `listings` is its partition's, and `epoch` its group's. |
| `tessera handover --successor NAME` | Replaces the leader of that standby's group. Without a name it replaces the primary. |

## When a group waits

Each group [waits for evidence](replication.md#when-the-cluster-waits) by itself. If its nodes cannot be brought back, run this for each group that has no leader, the primary's first:

    bin/tessera recover --to A_NODE_OF_THAT_GROUP --accept-data-loss

A node that lacks the best log names the one to ask. The other groups must agree that this log lacks nothing that they know of. The primary speaks for its group. For a partition, a member of each commit set must answer with its data.
One lost machine in each group never prevents that. A group asks in the same way before a takeover that rests only on restarted nodes, and `trouble` says what it waits for.

Recovering a partition loses no write. Recovering the primary's group gives up any write that its best log lacks and no partition has published, and seq jumps.

### When `recover` is refused

If the groups object or are silent, no member can be fenced, or the record is lost, all groups go on together as [a new cluster](replication.md#a-new-cluster). Name two or more nodes of every group, all on this release.
It keeps every write that their best logs have. If those logs do not fit together, the refusal says after which seq, and what to name:

| `--give-up` | costs |
| --- | --- |
| `last-keys` | The primary's group has lost writes that the partitions have. They stay, but a repeat of one is applied again. |
| `last-writes-of-partition-N` | The batches since that seq stay applied in the other partitions only. Their tokens and repeats get `write_lost`. Send those listings again, under new keys. |

A partition that has [given up a piece](replication.md#damage) goes on in this way too.

## Misplaced listings

When nodes exchanged addresses, 0.4.0 could store a batch in the wrong partitions. Searches and exports have such listings, perhaps twice, but gets and deletes by id miss them.
A node that holds any says so in `tessera status`, and logs up to 1,000 ids. Remove every copy of those, and put them again from their source, until no node reports any:

    {"delete_where": {"id": ["a1", "a2"]}, "forget": true}
    {"put": {"id": "a1", "title": "Kettle"}}

If there is no source, first export them by that filter. That batch's deletes and patches left no trace, so send them again too. Until it is mended, a backup restores only into the same number of partitions.

## Limits

- One large or slow write by filter is prepared at a time. Its limits on selected listings and heap hold in each partition.
- A cluster has 1 to 256 partitions. To change the number, [restore a backup](backup.md#with-partitions).

# The Kafka sink's checkpoints and clock

Six bugs of 0.4.0 left a `RUNNING` sink beside a wrong index. They had two causes: an offset says nothing of the cluster or the topic that it is about, and it orders only one partition.
The options that are marked *not built* were judged by reasoning alone.

## Where the sink keeps what it knows

| option | verdict |
| --- | --- |
| In the task | Misses a recovery while the worker is down. Not built. |
| In the index, with each batch | Would go back with a restore, and survive a reset of the offsets. But a listing shows in searches, and a held patch is forgotten by the floor, refused by a full disk, and read only by scanning all deletes. It also misses a segment that was given up. Not built. |
| In a topic of its own | Survives a reset, but needs new rights and its own fencing. Built only for [copies](bugs/expired-offsets-hide-gap.md). |
| **In the metadata of the committed offsets** | Changes at once with the offset, and the group fences it. Chosen. |

Connect lets a task write that metadata but not read it, and does not tell it the brokers. A required setting would have stopped every existing connector, and could name the wrong brokers. So `ConnectInternals` reads private fields. That ties the sink to Connect's
insides, and a task that does not find them fails at its start.

A checkpoint keeps 32 earlier positions, spaced by age. With the last token alone, the sink could only fail, and could not tell a backup of an hour ago from one whose tombstones are gone.
The old token is checked *after* each write, since a write to the recovered cluster gives a sound token that would hide the loss.

A reset of the offsets removes the checkpoints. If the cluster has ever been restored or recovered, the sink then takes the index to be as old as the offset, so a backfill there may need `accept.gaps.until`. That is a time, so that it cannot be left on by mistake.

## The default version

[Origins](kafka-origins.md) have replaced this clock, and the first two points of what is left.

| option | verdict |
| --- | --- |
| The offset, with a generation for each number of partitions | Producers switch at different times, keys also move between old partitions, and a replay does not know the boundaries. Not built. |
| Fail when partitions are added | Refuses ordinary use. Not built. |
| The timestamp | Loses the last record whenever two producers' clocks differ. Not built. |
| The time of delivery, or timestamps clamped to it | A task that stood still would give an old record a newer version. Not built. |
| **The greatest timestamp of the partition so far, then the offset** | Chosen. |

When the layout changes, later records are also raised above all that was committed before. So a sink with no lag is right whatever the timestamps are.

A version depends on earlier records, so a replay after compaction can give a lower one, and a backfill would skip the listing. For stale lines, `Delivery` therefore reads the stored version, and knows the same record by its last six digits.

The new versions are above 0.4.0's, so all the writes of an old task that takes a partition over are stale. See [what guards against that](bugs/upgrade-falls-back.md).

## Cost

Each poll takes two more requests to the brokers and one `fresh` read, and so does an idle task each second. A task waits while any of its Kafka partitions has no leader, or the cluster cannot serve `fresh` reads. It commits each second while it writes, with up to 3.5 KB for each partition.

## What is left

- [Some orders between partitions](kafka-moved-keys.md#what-is-left).
- If compaction removes a record that the index has, and the sink goes back to before it after a restore or a kill, a later record of that key with an older timestamp is stale. 0.4.0 did not have this one. It is known only from reading.
- A `--clone` has no ancestor, so after a reset of the offsets it counts as a cluster that never went back.

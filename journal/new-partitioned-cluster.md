# A new cluster with partitions

**The problem.** Once [every unsafe `recover` is refused](evidence-between-groups.md), a lost record, new addresses or two lost rows would leave only the last backup. So did any group that had lost a write.

## The design

- The partitions' records have the cluster id in their paths. They are written first, where nothing reads them. One compare-and-set of the primary's record then founds the cluster, as with one partition.
- Each group takes over by itself, from its best named log.
- The new primary's `GroupAligner` asks every builder for its rounds. The log with the latest round leads, whichever group has it. Others are delivered what they can publish of it.
- The primary then commits an `ALIGN`, and has each builder commit the same. It sets the round, a seq past all of theirs, the epochs, the ancestors and the configuration, and leaves the listings alone.
- No round is logged and nothing is vouched for until all have it. So a successor, or a second founding, starts from whatever it finds.
- A group may skip rounds only if the record says that the operator has named it. The command and the primary judge that by the same `Alignment`.

A partition gives up a damaged piece by the plain `recover` of one partition, and asks no other group. What is left has no primary's epochs and the seq 0, so nothing is served until a new cluster has aligned it.
A first try let seq jump by the partition's epoch. That can pass what the primary's next forced epoch would jump to, which would then reuse seqs.
The primary's group may not do so: its next round would be the latest, and every partition would seem to have lost writes. It is emptied, and takes its state from them.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Log `ANCESTORS` as each group opens, as a restore does | It takes a seq. A partition that trails by a round would take the wrong one. |
| Roll every group back to the last round that all have | Tears no batch. But it erases acknowledged writes that sound disks hold, and that snapshot is reclaimed long before an operator comes. |
| Back up the stopped cluster, and restore | A node can image only what it knows to be committed, and every byte is copied twice. |
| Put the first state in the coordinators' record | The synonyms may not fit, and a group that still works moves on after the poll. |
| **Align through the new primary** | One mechanism for a lost record, a partition that is behind and a primary that is. |

## What it costs

Where a partition has lost writes, the batches since are torn, as they are when one partition gives up a segment. The old cluster's tokens work only up to the last whole seq. Later seqs get the epoch 0, so a repeat gets `write_lost` too.

A partition passes on only the rounds among its last 64 records. One that trails it by more, when the primary's group has lost them too, must be given up.

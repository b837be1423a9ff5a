# Backups of partitions, and changing their number

A partitioned cluster had no backup, and its number of partitions was fixed for good.

## One round

The idempotency keys are in the primary's group, and the listings in the others. With keys from later than the listings, a repeat is told "saved" for a write that is gone. With keys from earlier, it adds twice.
So a node of the primary's group first holds its newest image, and a node of each partition then holds the state after that same round, which it still has as a snapshot. Writes do not pause.

The command could have visited each group itself. But `--to` may be a load balancer, so the node that is asked gathers the images and passes the reads on. The command sees one list of files, and its resuming, comparing and pruning are unchanged.
The price is that every byte crosses that node. Nothing larger than 112 MiB has been tried.

## Restoring into another number

| option | |
| --- | --- |
| Export and import | Indexes everything again, and loses idempotency keys and tokens. |
| Rewrite each segment during the restore | Needs the least disk, but is a second way to run merges. |
| **Take the segments whole, and delete other partitions' ids** | Chosen. Rows of versions have ids too, so remembered deletes move by the same code. Ordinary merges then free the room. |

An id's partition is one hash modulo P. So new partition t needs old partition s only if they are equal modulo the greatest common divisor of the two numbers. Doubling takes one old partition; going from 16 to 17 takes all.
With 201,784 listings going from 2 partitions to 3, each node took the whole 112 MiB and was down to 43 within a minute of its start. The sorted exports before and after were identical.

Groups are restored on different machines, and must agree on every seq's epoch without talking. So each starts from the log's state in the image of the group that ordered writes, whose own terms are the primaries' epochs, and rounds count from 1 again.
That makes one partition to many, many to many, and many to one the same code. The backups of all three earlier releases restore into two partitions with their answers unchanged.

The first `restore` gives each partition a roster that names a node which does not exist, so no empty node can lead. Its disk id is a hash of the backup, so a partition cannot be restored from another one.

## Forced recovery is still refused

A real loss in any group must take all groups back to the newest round that all can reach, as a new cluster. That could be a restore from the nodes' own snapshots, but it needs the old cluster fenced in every group, and the simulator's proof. It was not built. [Recovery with no such loss](recovering-partitions.md) was, later.

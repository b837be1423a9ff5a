# Trying to break the lease, new clusters and the rules for damage

A model that wrote none of those fixes tested them, as an operator who follows the manual. It then mended what broke, so nobody independent has checked the mends below.

## The promises

From the changelog and the manual:

1. Two primaries of one cluster id never work at once.
2. A record that was rolled back is written again by a working primary, or by a whole group that returns, and no write is lost.
3. A founding that dies half-way goes on by itself, or when the command is repeated.
4. An ancestor's token works exactly if its write was inherited. A bare seq is never taken for another cluster's.
5. A replaced cluster stops serving once it reads the new record.
6. `--keep` removes no backup that has writes which the cluster did not inherit.
7. Damage never makes a node give up the last log.
8. A lower `--max-lag` is in `limits` only when it binds every replica.
9. Peers older than 0.3.0 are ignored, and their data opens whole.

## The method

The release archive ran as clusters of three or four nodes and one coordinator, each in its own network namespace, five at a time on four cores. One writer for each node sent batches
of new listings, and recorded every acknowledgement with its token and time. After a fault, the first and last listing of each batch were fetched, and a search carried its token.
Only two outcomes are right: both listings and a token that works, or neither and `write_lost`. Each case ran once.

## What held

| promise | fault | what was seen |
| --- | --- | --- |
| 1 | The primary and a standby cut off under load, then `recover` | The last old acknowledgement came 29.8 s after the cut, and the first new one at 47.4 s. |
| 4, 5 | The same cut again, then `--new-cluster`, then healed, with clients on all nodes as behind a balancer | The old side's last acknowledgement came 0.04 s after the healing, and it then answered 503 to `/health/ready`. Over both cuts, 319 batches were kept and 282 reported lost, all rightly. |
| 2 | The coordinator's directory rolled back, under a working primary and with all nodes stopped | Both went on by themselves, with all 508 batches. |
| 3 | All nodes, or the coordinator, killed 30 ms into a founding | Both went on by themselves, with every batch. |
| 7 | The checkpoint, or the only log file, deleted on every node and later put back | Every file stayed, and the cluster resumed whole. |
| 7 | The newest of three log files deleted on every node and later put back | All 112 batches were there. The nodes had counted a loss, so it took `--new-cluster`. |
| 8 | 20 s lowered to 2 s, with a replica cut off and the primary killed | The replica last served at 19.9 s, and the limit was in force at 23.9 s. A restored backup still had a limit pending. |
| 9 | One node of 0.2.0 beside two upgraded ones | Neither side counted the other. |
| 3, 9 | A founding from 0.2.0's data after a lost record | All 187 batches, there and after a restore. An empty node of 0.3.0 stood aside. |
| 6 | Two copies of a backup directory, each used by another restore, then merged | `take` and the default `restore` refused, and nothing was removed. |

A node's read floor across a change of cluster was only read in the code. Cursors and `at` were not sent: they are judged by the same call as tokens.

## What broke

**A lost `identity` erased the log.** With that 4 KB file deleted on every node, each took its directory for empty, and deleted its checkpoint and log within seconds. Putting the file back did not help.

| option | verdict |
| --- | --- |
| Take the disk id from the file names and go on | No. The cluster id is lost too, so a stranger's log could pass for this cluster's. |
| Refuse to start | Safe, but one node with a bad file would need an operator, and all of them would have no way on. |
| Treat it as damage that no peer can mend | Chosen. One node copies the others by itself. If all have lost it, `--give-up identity` goes on from the best log. |

The mark is a count of 2^32 losses in the note that the file already has. It therefore outlives a restart and a failed recovery, and changes the reported disk id, with no new format.
On real processes all 157 batches were then kept. Their tokens get `write_lost`, as after any `--give-up` of a piece.

**A missing middle log file erased the later ones.** Each node kept the records before the hole, and deleted the rest before any operator had spoken. With the file put back, 48 of 111 batches
were still gone. A hole before a later file is now the lost piece `log`. The same case then kept 109 of 109, and resumed by itself. Giving up another piece cannot pass such a hole unasked.

**`--keep 1` removed the only good backup.** After a founding that gave up two segments, a backup of 0 listings replaced the one of 1,400. An ancestor's last seq says nothing of what a recovery
gave up below it. The start of a backup now lists those seqs, and a backup at one of them is kept, under the same cluster id too. The list is not stored, since only the run that takes a backup removes any.

**A rolled-back record let a damaged node give up its log.** This was found by reading, and shown in the simulator. A log that cannot be opened names no group, so the node believed the record's. An old
`init`'s record has none, and under it any answers are evidence. The node now needs a group, of an epoch no older than its promise.

**`if_since` overwrote other rules across a restore.** On a quiet cluster the collision is likely: one lost write and a change of synonyms end at the same seq as the record of ancestors and a change of synonyms.
A cluster with ancestors now wants the `token` of the same `GET` beside the number. A token in place of the number was rejected: the node would turn it into another number on a repeat, under the same key.
The cost is that an `if_since` other than 0 needs a node that serves reads.

**A second lost record disowned inherited tokens.** The nodes were killed between joining a new cluster and its first primary, and the record was lost again. 20 of 84 batches were there, but got `write_lost`.
The simulator had missed this because its lost record kept the ancestors. It no longer does. Each node now notes the cluster that it came from, until its log names that, and tells the next founding.

## What is left

- Missing segments are named one at a time, and each refusal takes 35 to 45 s.
- A `backup take` of an earlier release, or from a node of one, knows no given-up seqs, and removes such backups as before.

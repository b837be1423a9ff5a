# A new cluster id for what cannot be fenced

**The problem.** A restore, and a forced recovery after a lost record, kept the cluster's id. The history that they passed by might have gone on for any number of epochs, or
might still be going on. [Clocks](seqs-after-a-loss.md) were to put the new one above it. Two scripts on real processes showed wrong clocks defeating that
(`restore-below-forced-epoch`). A third showed what "above" costs when it works: a group that no answering log named met the higher epoch, and dropped the writes that it
had acknowledged (`unnamed-group-is-passed`). No arithmetic can mend either, since nothing that survives knows how far the other history went.

**The decision.** Such a history takes a random id. Nodes already ignore another id's messages and record, and tokens and cursors already carry it. A plain forced
recovery keeps the id and still jumps, by a fixed amount from the coordinator's epoch: there the record knows how far epochs went, and the jump is what keeps a bare `at` unique.

The options below were weighed on paper, but for those under "What the tests found".

## Founding from running nodes

| option | verdict |
| --- | --- |
| Offline, on a stopped node's directory, like `restore` | The least code. But the operator must find the best log, stop its node, get a shell there and make new coordinators, and every other replica copies everything again. |
| The asked node appends a founding record and changes its id | Two durable steps. A crash between them leaves a founding record under the old id, or a new id with no ancestor. A damaged log can append nothing. |
| A note of the ancestor in the identity file | One more format, and an empty node that wins the first takeover has no note. |
| One compare-and-set of the whole record, which names the nodes and the ancestors | Chosen. Each node moves by one write of its identity file, whenever it reads that record. The first primary logs the ancestors. There is no half-way state to repair. |

The first roster is the one that a restore writes: a group of just the disk with the best log. So the takeover is an ordinary one, and cannot pass that log by.
If that node dies for good, the command is repeated. The middle cluster then has no record in any log, which is why the coordinator's record carries the whole list of ancestors.

A node is admitted by name, disk id and the end of its log. Naming alone would let a node that is cut off from the coordinators take the old group's writes for an hour, and then erase them.
Nodes that do not answer cannot be named, for the same reason. They join on empty directories.

## Seqs and `at`

Seq goes on from the last one inherited, so the two clusters use the same numbers for different states. The record of ancestors takes one seq. Without that, the new cluster's first
token would be of an old epoch, and a node could reach it, and serve, before it knew of any ancestor.

| for a bare number in such a cluster | verdict |
| --- | --- |
| Jump by a random amount, and accept it | Only unlikely to collide, in 53 bits that forced recoveries also need. |
| Accept it beside `Tessera-Cluster` | 0.3.0's client would work unchanged. But the header says whom the client talks to, and not where the number came from: page 2 of a search in a shopper's URL outlives the restore. |
| Accept it only beside its token | Chosen. That client's exports already send both. Its `Query.at(long)` and 0.3.0's `tessera export` are refused there. |

A cluster with an ancestor answers `write_lost` to every foreign token that it has not inherited. It cannot tell an earlier restore from a stranger, and applications already drop a token at that code.
An inherited key's repeat gets a token with the new id, since clients take an answer with another id for a stranger's.

## Backups

The newest backup used to be that with the highest epoch, which the clock gave. Now a directory counts the clusters that have been backed up into it, and the count is in each
description's name. It is in the name so that a damaged description still stops the default restore from taking an older cluster's higher seq.
A directory never passes back, or two running clusters would take turns at being the default. `--keep` spares backups of writes that were not inherited: they may be the only copy.
A new cluster's first epoch is random, since files are named by epoch, and two files of one length have the same CRC32C.

## What the tests found

- Of equal logs the first version listed any. The scenario with a named node that cannot reach the coordinators listed that one, and waited for it. The asked node now wins a tie.
- A trace showed the old cluster serving on after the cut had healed, while it logged that its coordinators held another. Behind one load balancer that splits the writes. A node now stands aside once it
  reads a record that names its cluster as an ancestor.
- Three of nine weakenings were first missed, or caught for another reason. A replica that catches up by a copy gets a new disk id, which hid the rule about its log's end. A restarted primary logs the ancestors again from
  the record, which hid their loss from checkpoints. Both scenarios were made sharper.

## What is left

- A group that stays cut off serves on, as far as its lease allows. An operator who founds a second cluster has two.
- `if_since` is a bare seq too. It is wrong only if both clusters changed the synonyms at the same seq, and an edit spans the restore.
- If the record is lost again before the first primary has logged the ancestors, the oldest cluster's tokens get `write_lost` though their writes were kept.

# Recovering a partitioned cluster

Rules 2, 4 and 6 proved unsafe. [Evidence between groups](evidence-between-groups.md) replaces them.

**The problem.** `recover` was refused with partitions. So a cluster waited for ever whenever one group lacked *evidence*, though it had lost nothing: after a power cut from which one node did not return, or when the coordinators' data went together with one disk.
A committed record is on two disks, so one lost machine never loses a write. Those cases are far likelier than a real loss.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| A new cluster for all groups, at the newest round that all can reach | The only cure for a real loss. But where nothing is lost it gives up the `--max-lag` of acknowledged writes that other partitions took meanwhile. It needs every group to keep that old state until an operator comes, and to change P + 1 records as one. |
| A backup from the stopped cluster, and `restore` | No new protocol, but the same loss, and every byte is copied twice. |
| Publish a lost round as empty | Tears its batches. |
| **Force one group, if the others agree that it lacks nothing** | Keeps the cluster's id, copies nothing, and reuses the forced takeover of one partition. |

## The rules

The other groups are better witnesses than a group's own nodes. The primary has every round that a partition may lack, and no round has any effect until partitions log it.

1. **A partition** needs a log from which the primary's untrimmed rounds lead on, with the `PREPARE` of any that has lines for it. The primary answers only after a vouch, with no round uncommitted and no vote of that partition held or awaited.
2. **The primary's group** needs every round that any running node of a partition has logged. Any node answers, and not just builders: after the loss of a row, every group waits for the others.
3. **They are asked twice:** before the claim, so that a refusal changes nothing, and again once the old leader's lease is over. A builder behind a cut can vote until then.
4. **A partition that has answered takes no more rounds from older primaries.** One may be on its way.
5. **A forced primary's first round is empty, and takes all the seqs up to the jump.** One round may have been acknowledged and never delivered. Its `PREPARE`s are dropped, and its tokens get `write_lost`.
   A jump in the `EPOCH` record, as with one partition, would have needed a second kind of round to carry it to the others.
6. **A lost record needs no new cluster id.** A group that nobody knows of cannot have changed a listing without the others' seeing it.

**A wrong guess** was that a forced partition could open its epoch with no jump. That mark is also how a failed recovery's record is kept from outranking better logs, so there is a third kind, which moves no seq.

## What checks it

`GroupRecoveryTest` has seven cases, in which six weakenings fail. Some seeds of `bin/tessera-sim partitions` end in a blackout under load that costs most groups a disk, and half of them the records. Every group must then be recovered, and the clients' history must check with nothing lost.
Seed 238 found that an emptied node, placed in another group once the placements were lost, was waited for as a silent member.

## What is left

- A real loss is refused, and needs a backup. So does a piece that no node has a sound copy of.
- Rule 4 is kept in memory, and rule 2 hears only nodes that run. If the primary's group really has lost a round, a node that returns with it and leads its partition stops that partition: it votes on nothing, and no read reaches its seq. This is reasoned, and has no test.

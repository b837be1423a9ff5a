# container-reboot-bars-recovery

**Found by** a model, working as a tester of [the fix that caused it](copy-at-same-address.md). It lost nothing.

**How it showed.** After a power cut, nodes returned with their data and addresses, but with a new boot id and hardware address, as containers do. Both were emulated.
With a member gone, `recover` was refused, and said to start a node that ran. With a lost record, `waiting_for` named three nodes that ran, and no way on.

**Cause.** Both of a run's locks changed at once, so it did not count as the listed member. A takeover does not look at locks, so the power cut alone needs no operator.

## Why no node can decide it

Such a container has the listed bytes, inode and host name, under a kernel and a hardware address that nobody has seen. So has a container on a snapshot of the volume, on another machine, whose original works behind a cut.
A rule that accepts one accepts the other, and that gave two primaries. This holds for what every container can read. Some platforms show more.

| option, all only reasoned | verdict |
| --- | --- |
| Undo the locks | The old bug was worse. It let two primaries acknowledge writes, and this one costs a new cluster id when an operator is at work already. |
| Undo them only for a lost record | An earlier copy of a disk would again let a replaced group go on. |
| The directory's inode and time of birth, or `/etc/machine-id` | An image has them too. |
| The firmware's UUID, or the volume's serial | Could help where they are readable and unique. The machine at hand had no UUID, and its disk's serial was a fixed word, by which every copy would pass. |

## The fix

The operator knows what no node can: whether anyone has copied the directory. So the refusal names `--give-up old-machine-of-NAME` for each run that has a member's disk and address and none of its locks.
With that word, that one run counts as the member. It is held in the asked node's memory, so a later run needs it again. Giving up the node's own name is not enough, since operators do that for nodes that they cannot see.

With a lost record, `waiting_for` names `tessera recover`. Given the word for every moved member, the group writes the record again by its usual rule. Nothing is forced, and seq does not jump. With partitions that is done once in each group.

A first try changed only the messages, so that they named `--new-cluster`. That kept no cluster.

**Tests.** `MovedMembersTest`, with one partition and with two. Four of its five failed without the fix, and the fifth holds a refusal.

**Cost.** A plain `recover` is still refused once. An operator who says this of a copy, whose original works behind a cut, gets two primaries.

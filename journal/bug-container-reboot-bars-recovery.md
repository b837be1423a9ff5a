# container-reboot-bars-recovery

**Found by** a model, working as a tester of [the fix that caused it](bug-copy-at-same-address.md). It is open, and loses nothing.

**How it showed.** After a power cut, nodes returned with their data and addresses, but with a new boot id and hardware address, as containers do. Both were emulated.
With a member gone, `recover` was refused, and said to start a node that ran. With a lost record, `waiting_for` named three nodes that ran, and no way on.

**Cause.** Both of a run's locks changed at once, so it did not count as the listed member. A takeover does not look at locks, so the power cut alone needs no operator.

## Why no rule mends it

Such a container has the listed bytes, inode and host name, under a kernel and a hardware address that nobody has seen. So has a container on a snapshot of the volume, on another machine, whose original works behind a cut.
A rule that accepts one accepts the other, and that gave two primaries. This holds for what every container can read. Some platforms show more.

| option, all only reasoned | verdict |
| --- | --- |
| Undo the locks | The old bug was worse. It let two primaries acknowledge writes, and this one costs a new cluster id when an operator is at work already. |
| Undo them only for a lost record | An earlier copy of a disk would again let a replaced group go on. |
| The directory's inode and time of birth, or `/etc/machine-id` | An image has them too. |
| The firmware's UUID, or the volume's serial | Could help where they are readable and unique. The machine at hand had no UUID, and its disk's serial was a fixed word, by which every copy would pass. |

**Not yet in the tree.** Commit `9bb5496a` lets `waiting_for` and the refusal name `--new-cluster`. Its new test fails, probably because it never founds that cluster.
`known-issues/run container-reboot-bars-recovery` is expected to fail.

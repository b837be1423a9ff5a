# copy-at-same-address

**Found by** a model, working as a tester, from a limit that [the lease](../primary-lease.md) had recorded.

**How it showed.** A group worked on behind a cut. A copy of a standby's disk was given that standby's host name, and `recover` was run there. Both sides then acknowledged writes under one cluster id.

**Cause.** `recover` needs one member to stop renewing the old lease. It took any run with that member's name, disk id and advertised address for the member. All three can be copied.

**Fix.** A later run speaks for a listed one only if it holds something that the listed one held, and that two processes cannot hold at once. Each run names two such *locks*, which the roster keeps:

| lock | named by | outlasts |
| --- | --- | --- |
| The peer port | The machine's first hardware address, and the address that is bound | A reboot, and a replaced directory |
| The data directory | The kernel's boot id, the device and the inode | A new container, and another port |

With neither, `recover` is refused and names `--new-cluster`. The same rule decides who may write a lost record again, where a copy has missed the original's fence. Each group of a partitioned cluster uses the same code.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Only the unbroken run counts | The one complete cure. But every power cut from which a machine does not return would need a new cluster id, so every application would reconnect and every sink fail. |
| Only the coordinators renew the lease | Their outage would stop all reads and writes after 30 s. |
| A standby checks that its address still leads to itself | Behind a cut, the name may well do so. |
| Note the inode in the directory | A snapshot of a volume has the same inode. And once the copy was listed, the original would pass for it. |
| Compare locks with the listed run's | Needs no file, and works both ways. |

**Tests.** `LeaseTest.norCanOneAtTheSameAddressOnOtherHardware` and `LostRecordTest.andIfAnEarlierCopyOfThatNodeHasItsAddress` fail under the old rule, which two weakenings keep. `HostTest` has the locks. Random runs try to recover on copies.
The tester's script now gets the refusal. Reboots and containers were tested only with made-up hardware addresses and boot ids.

**Cost.** About 35 bytes in each message. If every member that is left has moved to another machine, or has a new hardware address after a reboot, recovery needs [the operator's word](container-reboot-bars-recovery.md).

**What is left.** A clone that also has the original's hardware address and port looks just like the original after a reboot, so no rule can refuse one and accept the other. A run of 0.4.0, or one that 0.4.0 has listed, has no locks and is trusted by its address.

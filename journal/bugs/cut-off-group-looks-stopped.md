# `recover` passed by a group that was cut off and kept working

**Fixed for a cut that drops packets. Open for one that refuses connections.**

**Found by** a model that fixed [the group that wakes](given-up-nodes-wake.md), by reasoning. It was listed with `old-group-after-forced-and-lost`, and had no script.

**How it showed.** The primary and a standby were cut off together, from the other nodes and from the coordinators. After 25 s `recover` succeeded on the other side. The old primary then acknowledged a write, which was gone when the cut ended.

**Cause.** A node whose machine did not answer counted as lost once its registration had ended. That is sound for one node, which can commit nothing. The primary and a standby together need nobody else.

**Fix.** While the machines of the listed primary and of a listed standby both do not answer, `recover` is refused, however often it is repeated, until `--give-up` names them (`Absentees`).
No other pair matters, since a new group needs the coordinators.

**Tests.** `ForcedRecoveryTest.aPrimaryAndAStandbyThatAreCutOffTogetherAreNotPassedBy` failed before, and two scenarios beside it show what is still allowed. The script's `--control` is such a cut: it lost the write before, and holds.

**Cost.** After the loss of those two machines, the operator must add their names. The refusal gives the option, after the roll call's 20 s.

## What is left cannot be fixed

Take three runs, each with a primary P, its standby S, and other nodes O.

| run | what happens | what is promised |
| --- | --- | --- |
| A | The coordinators are down, and so is O. | P and S go on taking writes. |
| B | The processes of P and S have ended for good. | `recover` goes on with O. |
| C | A firewall refuses every connection between P and S on one side, and O and the coordinators on the other. `recover` is run. | |

P and S see the same in C as in A, so they acknowledge writes. O sees the same in C as in B, so it begins a history without them. One of the two promises would have to go.

- **A lease from the coordinators** gives up A. Every outage of the coordinators would stop all reads and writes, to guard a command that is run against its instructions. A lease that binds only while some node is missing too still stops a cluster
  for one dead replica, and does not bind a recovery on new nodes.
- **Asking for the names in B too** proves nothing more. Nearly every recovery would need them, so they would be a second spelling of `--accept-data-loss`, and would no longer warn in the case that can be seen.

The same holds if the operator names nodes that do run. The tokens of the lost writes get `write_lost`.

## It could be fixed after all

The argument above asks too much of run A. If O includes the second standby, P and S may stop: that takes two faults, where an outage of the coordinators alone is one. And in B, `recover` can insist on fencing one member.
[The lease](../primary-lease.md) does both. `LeaseTest` and `LeaseIT` cut a pair off with refused connections, and it takes no write once `recover` has returned.

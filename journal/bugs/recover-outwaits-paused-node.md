# `recover` outwaited a node that stood still

**Found by** the recovery tester, a model. The only node with the last ten writes was paused for 30 s. `recover` answered 200, and the writes were gone.

**Cause.** The registry decided who was running, and [the roll call](recover-skips-best-log.md) was made to outlast an entry. A paused node loses its entry just as a dead one does.

**Fix.** Silence is no sign of an end, so `Absentees` asks the machine: it opens a connection to each silent node's peer address. A kernel takes one for a process that stands still, and refuses it for
one that has ended. The command is refused while the connection is taken, however long ago the node left the registry. If the machine does not answer at all, and the node was registered at any time
during the command, it is refused too, and a repeat goes on. `--give-up` takes a node's name, for a proxy or another program that holds the address.

Two other rules were weighed. Remembering only who was registered at the start misses a node that was paused 15 s earlier. Asking the operator to name every node that does not refuse is simpler, but a
machine that is off is the ordinary reason for `recover`, and the documented command would stop working for it.

**Tests.** Three scenarios in `ForcedRecoveryTest` (`aNodeThatStandsStill…`, `aNodeThatHasLongStoodStill…`, `aMachineThatHasJustFallenSilent…`), which failed before, the weakening `FORCED_WITHOUT_THE_PAUSED`, and
`PeerNetworkTest` for the real connection. Two scenarios of `RepairTest` forced 12 s after a power cut. They assert the one refusal first.

**Cost.** A `recover` within 15 s of a machine's death takes 20 s and must be repeated. Each round of the roll call takes up to 2 s more while a machine is off.

**Left.** A whole machine that has been frozen or cut off for over 15 s counts as lost, and so does a paused process whose queue of connections has filled. Nothing tells those from a machine that is off.

# Deleting what only a running 0.4.0 needed

**The problem.** Only a cluster of 0.5.0 upgrades while it serves, yet messages, gates and the Java client still allowed for 0.4.0 and 0.3.0. Only the tests of upgrades took those branches.

**What went,** beside 0.4.0's matching: 729 lines were deleted and 256 added, of which 254 and 97 are in tests.

- Nine members of messages that only 0.4.0 left out.
- The gates on pings, ranking by zone, stand-ins for a lease, remembered addresses, the window of rounds, lost keys and refused limits.
- The checks for messages that named no addressee, and a log that passed for empty to an old candidate.
- The oracle's copy of 0.3.0's matching.
- The client's ways round a node that cannot settle or does not name its cluster.

**What stays.** The gates on origins, checkpoints and replay govern stored data. `Follow.inPieces` is always true, but 0.5.0 requires it. An envelope's `wire` and `to` may be absent, so that the log can name a node that is too old. A roster without `leased` may be stored.

**Beside 0.5.0 on older formats.** A node of 0.5.0 at log 4 works with 0.4.0, so ignoring only 0.4.0's own messages would let three releases share a cluster, with the gates gone.

| option | verdict |
| --- | --- |
| Stand aside on hearing 0.4.0 | A replica may never hear it, and one stray node would stop a whole new cluster. |
| Ignore 0.5.0 whenever the node's own log is older than 5 | An empty node replays old formats on its way to the cluster's, and would stop there. |
| The same, for a node that started with data or has caught up | Taken, in `PeerGate`. |

**Three things that reading found.**

- The client's fallback also ended a settle that got `write_lost`. Deleting it alone would have held later writes for ten minutes. That answer is now handled by name, and tested.
- Founding a new cluster with partitions raised the formats to the newest, and admitted any node that read log 5. A node of 0.5.0 would have been named in it and then stood aside. It now takes 0.5.0's formats, and they rise as usual.
- The frames in `fixtures/` are drawn at random, with nulls wherever a type allows them. `ReleasedFramesTest` lists the members that 0.5.0 always sends, and fills those in.

# Under many small commits an export could go on nowhere

**Found by** the tester of recorded runs, a model.

**How it showed.** Two slow exports ran on a replica, beside a client that wrote listings one by one. The replica was killed, and every other node answered the later export's cursor with `too_stale`.

**Cause.** Old snapshots have a share of the heap, past which a node gives up those that it has used least lately. It knew only its own use, and of the others' only the oldest position. So each node but the export's own gave that snapshot up.

**Fix.** Reports carry the numbers of the snapshots that were read up the tree, and pulses carry them down (`PinNews`). What came down never goes up, or the news would keep itself alive. Eviction takes first what no node has read within the lease,
then what was read only as the newest, and last what was read later, as by an export. Without that last distinction, shoppers' searches, which read every snapshot, would push out a killed export's within seconds.

**Test.** `PinsTest.nodesThatAreShortOfHeapKeepWhatAnotherNodeHasReadWithinTheLease` failed before, with `too_stale`.

**Cost.** Up to 256 numbers in a heartbeat; about 20 at 50 commits a second. A look-up in a concurrent set for each read. Neither was measured. A relay of an earlier release passes nothing on.

**The limit that stays.** If the snapshots that were read within one lease do not fit the share by themselves, the oldest first pages lose theirs, with `too_stale`. With the default schema and 1 GiB that takes over 2,000 commits a second.

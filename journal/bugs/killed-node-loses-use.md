# A page whose node died at once did not renew its snapshot's lease

**Found by** a model tester. The manual had been given an exception for it, which a model that reviewed the changes objected to. That is gone again.

**How it showed.** A shopper read a further page late in its snapshot's lease, and that node was killed. The next page, on another node and well within a lease, got `snapshot_expired`.

**Cause.** A use is reported with the next heartbeat, up to 100 ms after the page was served.

**Fix.** A parent notices a child that has not reported for three heartbeats (`Silences`), and that news goes up with the pins. The primary then keeps all that was open for one more lease (`PinLeases`).
Those snapshots close as usual, or a node that keeps stalling would keep them for ever. A read of a closing snapshot now counts as a use while it waits, which opens the snapshot again if it is still kept.

**Passed over.** Holding each page until its use has reached the primary costs a round trip through the tree for every page, and fails pages during a takeover. Keeping everything for two leases doubles the pinned bytes at all times.

**Tests.** Four cases of `PinsTest` fail without the silence, and the weakening `SILENT_NODE_HAS_READ_NOTHING` keeps one so. Another shows that a node which stalls every second costs one more lease at most. `PinIT` has the case on real processes. The finder's script was not kept.

The silence hid two weakenings, `REPORTS_DIE_WITH_RELAY` and `NEW_PRIMARY_RECLAIMS_AT_ONCE`, since it keeps their scenarios' pages too. Each has a further scenario in which no silence helps.
The second took three tries: even with three nodes, the old primary changes its parent just after a takeover.

**Cost.** After a node dies, stalls for 300 ms or changes its parent, the pinned bytes may double for a lease, within `--max-pinned-bytes`. `Report` has one more member. A relay of an earlier release does not pass it on.

**Left.** The extra lease counts from the silence, but a node that is cut off serves for `--max-lag` more. In the simulator, with a lease of 8 s, a page served 4 s into a cut by a node that never came back had expired 7 s later.
Keeping it would let a cut-off node pin for a lease and `--max-lag`, and it is promised to pin for no more than the lease.

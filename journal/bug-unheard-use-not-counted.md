# A use on a node that is cut off and dies does not renew the lease

**Open. Two promises exclude each other here.**

**Found by** a model that read the code, and then shown on real processes. A replica was cut off, served a snapshot 7 s later, and was killed. With a lease of 10 s, the primary answered `snapshot_expired` 8 s after that use. With no cut it served it.

**Cause.** No other node ever learns of the use. The primary keeps what was open for one more lease when a node falls silent, counted from the silence.

**Why no fix exists.** The primary sees the same whether the silent node serves that snapshot until `--max-lag` ends, or has died at once. One promise keeps the snapshot for a lease after any use, which is the lease and the lag limit.
Another, of the brief, is that a cut-off node's pins expire, and the manual says after the lease. The node could instead refuse reads from its first missed heartbeat, but no node may refuse a plain read during a takeover, and a first page is one.

The client gets an explicit 410 and no wrong data, at most `--max-lag` early. A longer `--pin-lease` makes up for it.

**Tried.** The commit "Try keeping a silent node's pins for the lag limit too" does what it says. Eight cases of `PinsTest` then fail, among them `thePinOfAPausedReplicaEndsWithItsLease`.
They hold the other promise, so it was undone. Refusing only older snapshots on a node that nobody hears would leave the cursors of its first pages as they are.

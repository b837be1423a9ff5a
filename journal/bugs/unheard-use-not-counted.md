# A use on a node that is cut off and dies did not renew the lease

**Found by** a model that read the code, and then shown on real processes. A replica was cut off, served a snapshot 7 s later, and was killed. With a lease of 10 s, the primary answered `snapshot_expired` 8 s after that use. With no cut it served it.

**Cause.** No other node ever learns of the use. The primary keeps what was open for one more lease when a node falls silent, counted from the silence.

## The first verdict, which was wrong

**Why no fix seemed to exist.** The primary sees the same whether the silent node serves that snapshot until `--max-lag` ends, or has died at once. One promise keeps the snapshot for a lease after any use, which is the lease and the lag limit.
Another, of the project's requirements, is that a cut-off node's pins expire, and the manual says after the lease. The node could instead refuse reads from its first missed heartbeat, but no node may refuse a plain read during a takeover, and a first page is one.

The client gets an explicit 410 and no wrong data, at most `--max-lag` early. A longer `--pin-lease` makes up for it.

**Tried.** The commit "Try keeping a silent node's pins for the lag limit too" does what it says. Eight cases of `PinsTest` then fail, among them `thePinOfAPausedReplicaEndsWithItsLease`.
They hold the other promise, so it was undone. Refusing only older snapshots on a node that nobody hears would leave the cursors of its first pages as they are.

## The fix

That argument shows only that two sentences of the manual cannot both hold. The requirements ask that a silent node's pins expire, and do not say when. Keeping a snapshot longer costs some disk, within the limits on age and bytes. Ending it early fails a client.
So `PinLeases` keeps what was open at a silence for `--max-lag`, in which the node may still begin reads, and then for a lease. The same mistake stood in two more places:

- A new primary knows of no earlier silence, and the old one may itself be serving behind a cut. It now begins as if after one.
- A node that is heard but hears nothing goes on sending heartbeats, without its pins, so its parent noticed no silence at all. It now reports one itself after 300 ms without an answer.

The two times run one after the other, so a lower `--max-lag` that comes into force between them shortens nothing.

**Tests.** `UnheardUseTest` reads 7.4 s into a cut, kills the reader, and reads elsewhere 10 ms before the lease ends. Its five cases failed before. Each also sees the snapshot expire.
The cases of `PinsTest` that held the old bound now allow the lag limit more. Those of `PinsTest`, `SettleTest` and `RepeatedKeyTest` that wait for a dead node's log to be reclaimed wait that much longer.
The longer hold hid two weakenings, `REPORT_IS_NO_LEASE` and `REPORTS_DIE_WITH_RELAY`. One scenario now lets the doubts of its start pass first, and the other also looks at the report itself.

**Cost.** After a silence or a takeover, old snapshots stay for `--max-lag` more: 21 s in place of 16 s by default.

**What it rests on.** An export that was begun in time may run on behind the cut. Past the lag limit it renews nothing elsewhere, or a paused node's pin would never expire.

# A snapshot whose reclaim was logged could be opened again

**Found by** reading, in search of a 410 inside its lease that a model's recorded run had once seen. That record is gone, so it is not known whether this was its cause.

**How it showed.** In the simulator, a replica that lagged served a page, and the next got `snapshot_expired` at once.

**Cause.** A report that came too late, from a node that had been paused, moved the [closing](use-at-lease-end-not-counted.md) position back, even to before a reclaim that was in the log already.
A new primary, which begins with a lease on everything, did the same. A node that had not yet replayed the reclaim then served reads that could renew nothing.

**Fix.** The primary announces no closing position before the last reclaim point that it has logged.

**Tests.** `PinsTest.aSnapshotWhoseReclaimIsLoggedIsNotOpenedAgain` failed before. 600 seeds pass. Their `PIN` check cannot see this, since it counts no use after a lease's end or during a fault.

**Cost.** A replica that lags refuses a snapshot which a limit has taken a little sooner than it did.

**Left.** A node that is killed within a heartbeat of serving a page never reports that use, which would look the same in a record. To close that, each page would have to wait for the primary.

**No bug.** A read of a closing snapshot gets `too_stale` if the node has not replayed the outcome within 2 s, as when it lags or there is no primary. The snapshot may yet be opened again, and 410 is final. The manual now says so.

# A replica that is cut off keeps the old `--max-lag`

**Open.**

**Found by** the model tester of the core. The limit was 30 s, and a replica was cut off. `set --max-lag 1s` was acknowledged, and then a listing was deleted. The replica served it for 28.5 s.

**Cause.** A node takes the limit from its own log.

**Why it is not fixed.** To that replica, the run looks the same as one in which nobody changed the limit, and there it is meant to serve for 30 s. So it cannot stop sooner, and the primary must hold something back for the old limit:

| held back | why not |
| --- | --- |
| All writes, until every node has the new limit or the old one has passed | One dead replica would stop all sellers, for as long as an operator had ever allowed a node to lag. |
| The answer to the change | It is promised once the change is committed, and requests time out long before a high limit has passed. A repeat after a takeover would be answered at once, unless the log kept the old limit and its time. |

Neither was built. A lower limit binds every node once the old one has passed since the first batch after the change.

**A cheap way that does not work.** `tessera set` could wait out the old limit before it returns. But the change takes no seq, so a replica that waits for a merge's file before it counts as current for as long as no batch follows, and keeps the old limit meanwhile.
A repeat of the command would not wait at all.

**What a fix needs.** The log keeps the old limit beside the new, heartbeats vouch for a position as well as a seq, and the primary logs the end of the change once every node has it or the old limit has passed. The answer waits for that record.
That changes the log, the heartbeat and both checkers. It was not begun, since no tester was left to try it.

## Fixed: the lower limit is pending until the old one has passed

"Only waiting that long helps" was right, so the cluster now does the waiting, and says so.

- A lower limit is logged as pending, and takes a seq. A node that has the record enforces it at once.
- The primary logs it as in force once the old limit and 1% more have passed since the record was committed. A new primary counts afresh.
- `/v1/config` shows `pending_limits`, and `tessera set` waits. Writes never do.

**Why it takes a seq.** Freshness is proved by tokens. Without a seq, a replica that gets heartbeats but no records has reached every
token of an idle cluster, stays fresh, and never learns of the limit. The weakening `LOWER_LAG_LIMIT_TAKES_NO_SEQ` shows that.
Putting the limit into each heartbeat would do too, but it would be a second way for the configuration to travel.

**Not built:** ending the wait early once every listed node has the record. A node that was removed from the list may still run, and the wait delays only a report.

**Cost.** While a node of 0.3.0 may run, a lower limit is refused, since such a node would not replay it.

The simulator's `ServesWithinLag` held each node only to its *own* limit, and so shared the bug. It and the history checker now
use the limit that any node could report as in force.

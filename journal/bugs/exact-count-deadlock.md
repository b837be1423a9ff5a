# Two exact counts deadlocked a node

**Found by** the search tester, a model, by reading.

**How it showed.** A few clients asked for an exact count of a price range. Within seconds no heavy search or export was answered again, and then the event loops
stopped too, while the node stayed ready.

**Cause.** `ValueHistogram` was built inside its monitor, and building passes checkpoints. Off the loop a checkpoint gives up the search's turn and waits for the next.
The search that got that turn blocked on the monitor, and kept the turn. The wait had no limit, since the deadline was only tested at checkpoints.

**Fix.** One search marks the histogram as being built, builds it outside the lock, and publishes it. Others scan meanwhile. The lock covers only the short move
from one snapshot to another, which has no checkpoint. No other lock of the index is held across one. A wait for a turn also
[ends with its request](export-holds-heavy-turn.md).

**Tests.** `IsolationTest.anExactCountIsAnsweredWhileAnotherWaitsAtAnyOfItsCheckpoints` timed out before. `RankedWordsTest` fails if a checkpoint finds a monitor held,
and on the old code named this one. The tester's script had 17,267 counts answered through 81 bursts of patches.

**Cost.** Counts that come during a build scan the segment, where they would have waited. Not measured.

**Not taken.** The tester proposed `tryLock`. Then counts that merely coincide would scan too, though a move takes microseconds.

# power-cut-hides-damage

**Found by** a model, working as a tester.

**How it showed.** The power failed a second after the last write. That record then got a bad bit on each of three nodes, in different places. The write was gone, and its seq was issued again.

**Cause.** The header is written after a sync, and reaches the disk only with the next. So the last record passed for a torn tail.

**Fix.** The commit marker, which is synced once commits pause, now also says how far the committed records were synced. Recovery takes the greater of the two.
The commit alone would not do, since a third standby applies a record before its own sync. The marker also has the count of losses, so that one loss is not found again at each start.
Syncing the log once more at each pause would say the same, for a second sync.

**Tests.** `DamagedFramingTest.norDoesAPowerCutThatTookTheHeadersLastChange`, which fails under `MARKER_SAYS_NOTHING_WAS_SYNCED`.

**What is left.** If the power fails within about half a second of the write, and every copy of that record is then damaged too, it still passes for torn. Only a second sync before each answer could tell the two apart.

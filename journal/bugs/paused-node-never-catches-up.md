# A node that had paused never caught up

**Found by** a tester, a model, that pushed 0.6.0 to its limits.

**How it showed.** Three nodes kept up with 19,400 puts of 3 KB a second. One was paused for 6 s, and then stayed 5 to 16 s behind for as long as the feed lasted. It refused reads, and the cluster could not fail over.

**Cause.** It heard of a merge's file only from the 8 MiB of records in its window. So its log stood still for each file, which it assembled and wrote one chunk at a time. Nothing slowed the primary for a node that was no longer a standby.

**Fix.** The parent names the files ahead, and their chunks are assembled and written side by side. If a node that the cluster needs still does not gain, writes are shed until it is back. [The design](../fetching-ahead.md) has the options and the runs.

**Tests.** Two scenarios of `CatchUpTest`, and `OverloadTest.writesSlowDownUntilANodeIsBackThatTheClusterNeedsToFailOver`. Each has a weakening that it catches.

**Cost.** A node that catches up takes 1.3 cores where it took 0.9, and a transfer may hold twice as many chunks. Writes may get `overloaded` while a slow node returns to a group of three. Probe replies have one more member, which 0.6.0 ignores.

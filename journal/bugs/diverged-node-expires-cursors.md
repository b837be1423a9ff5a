# A node of a lost history called a live cursor expired

**Found by** a model, working as a tester. After seqs had been issued again, a node with the lost writes answered the final 410 to a cursor that the others served.

**Cause.** A node that does not serve still says that a snapshot is gone if it has reclaimed that seq. It did not ask whose seq it was.

**Fix.** It says so only for tokens that it has reached, and otherwise answers `lagging`.

**Test.** `FreshnessTest.aNodeOfALostHistoryCallsNoSnapshotOfTheClusterExpired`, which fails without it. The script holds.

**Cost.** None. A bare `at` has no token, and is judged as before.

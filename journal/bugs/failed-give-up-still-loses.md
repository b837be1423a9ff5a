# A `recover --give-up` that failed still cost data

**Found by** the recovery tester, a model, in the fix for [a lost segment](lost-segment-drops-catalogue.md). The second node died after the salvage. The awaited nodes came back whole, and dropped their logs.

**Cause.** The salvage replaced the node's log before there was a standby, with a checkpoint of the forced epoch, which outranks every other log. The second node dropped its own log to copy it.

**What was not enough.** The first fix had an ordinary takeover count such a node as empty. A further forced recovery still preferred it. Ranking it by the record at which it ended was the next idea, but no
ranking is right when the salvaged node has the last writes and a returning node has the lost segment. Either choice loses what a repair would have kept.

**Fix.** A recovery destroys no log until it has succeeded. A node that salvages, or that must replace its log to be the standby, first notes the old disk id in `identity`, and its sweeps spare the old files.
It reports the old log when asked, and answers no fence. It lets go when the recovering node is listed as primary, or at the first record after the epoch's opening, so before it can acknowledge a write.
Otherwise it goes back (`Fallback`): when the request fails, when another node claims, when it has not been invited for 8 s, and at any start. It is then the damaged node that it was, and peers can mend it.

Going back is safe even if the listing did land. The node has acknowledged no write, and shows another disk id than the listed one, so it counts as emptied.

A salvage also ends if a node with data turns up that was not asked for the lost pieces.

The first build kept the old log only when it was given up for a conflict. An empty second node then held a copy of the salvage for good, and reported it as a better log, which ended the recovery.

Giving up a record was not undone at first. Reading the old log for the salvage also synced it, which marked the shorter log as whole, so the node came back as a witness without those records.
`RecoveryTest.anEarlierOneIsAskedFor…` showed that, and the salvage only reads.

**Tests.** In `SalvageTest`: `aFailedSalvageIsUndone…`, `soIsOneWhoseNodeLosesPower`, `soIsOneDuringWhichANodeWithDataReturns` and `theSecondNodeOfAFailedSalvageGetsItsOwnLogBack`, which failed before, and
`aSalvageThatHasSucceededOutlivesAPowerCutAtOnce`. The weakening is `SALVAGE_FOR_GOOD`.

On real processes, with the last writes on the damaged node and the segment on one that returns, 16,010 of 20,010 listings were left before, and all are since.

**Cost.** Such a node needs room for its old files beside the new ones until the recovery ends, and logs an error if it has none. Two more syncs. Not measured.

**Left.** A second node of an earlier release keeps nothing. If the recovery fails just as that node has copied the salvage, an ordinary takeover passes over its copy, and `recover` asks for it to be upgraded or stopped.
Once upgraded, its copy outranks other logs in a `recover`.

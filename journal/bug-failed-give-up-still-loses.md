# A `recover --give-up` that failed destroyed the whole copies that then returned

**Only partly fixed:** an ordinary takeover passes over the salvaged log, but a further forced recovery still prefers it.

**Found by** the recovery tester, a model, in the fix for [a lost segment](bug-lost-segment-drops-catalogue.md). The second node died after the salvage. The awaited nodes came back whole, and dropped their logs.

**Cause.** The salvaged state is a checkpoint of the forced epoch. A fence [cannot drop it](bug-failed-recover-still-loses.md), and it outranks every other log.

**Fix.** Until a group is listed, a takeover with evidence counts such a node as empty, which is safe for any number of nodes, and that node does not claim.

**Test.** `SalvageTest.aSalvageThatFindsNoStandbyCostsTheReturningNodesNothing`.

It failed before the fix. **Cost.** None known: the salvaged node drops its state, which nobody has read, and copies.

**Left.** A whole node that returns without evidence, or while the recovery is under way, loses to the salvaged log. The salvage should note the record that it ended at, and be ranked by that.

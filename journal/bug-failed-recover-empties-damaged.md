# After a failed `recover`, a damaged node dropped the best log by itself

**Only partly fixed:** the node keeps its log, but a second `recover` still prefers the failed one's.

**Found by** the recovery tester, a model, as a miss of [the fix for a lost segment](bug-lost-segment-drops-catalogue.md).

**How it showed.** `recover` failed at a stale node. The old primary came back with one flipped bit, and emptied itself with no command given. 4,000 of 20,000 listings were left, where 16,000 could have been.

**Cause.** A damaged node makes way for a forced recovery that has opened its epoch, since `recover` has compared the logs first. A failed recovery leaves the same signs for ever, and it never saw this log.

**Fix.** It makes way only for a recovery that began after another node had heard of its damage. Waiting for a listed primary, as proposed, would hang a recovery whose only second node is the damaged one.

**Test.** `SalvageTest.aDamagedNodeThatReturnsAfterAFailedRecoveryKeepsItsLog`.

**Left.** I had written the test to go on with `recover --give-up` at that node, and it was sent to the failed claimant, whose opening record outranks every real log. `Opinion` should give the log as `Claimant.fencedLog` would leave it,
unless the node is leading. That touches who takes over, and there was no time for its proof. [The salvaged log](bug-failed-give-up-still-loses.md) has the same fault.

**Cost.** A node that finds damage during a recovery, and is its only second node, needs `recover` to be run again.

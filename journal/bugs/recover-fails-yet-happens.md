# `recover` reported failure, and gave up the writes all the same

**Found by** a second tester of the operator's tools, a model, on the last release, with an index that took over 15 s to copy to the new standby.

**Cause.** The request gave up after 15 s and left the claim running.

**Fix.** It [waits for as long as the takeover is under way](recover-skips-best-log.md), and a node that returns with a better log meanwhile [ends the recovery](failed-recover-still-loses.md).

**Test.** `ForcedRecoveryTest.aRecoveryThatFindsNoStandbyCostsTheReturningGroupNothing`. **Left.** During the copy the status names the awaited nodes, and not the recovery. Starting them is safe.

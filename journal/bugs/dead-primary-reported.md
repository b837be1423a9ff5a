# A node that had just started reported a dead primary as at work

**Found by** the core tester, a model. For a second after a new node joined a cluster whose group was dead, the status named the dead primary and `recover` was refused as needless.

**Cause.** A node's silence starts anew when it learns of a roster, to give a claimant time. `Survey` took any short silence for a primary's vouch.

**Fix.** A primary is at work if it says so itself, or if some node's lag, which only a vouch shortens, is under a second.

**Test.** `OperatorTest.aNodeThatHasJustStartedTakesNoDeadPrimaryForAWorkingOne`, which failed before. **Cost.** None known.

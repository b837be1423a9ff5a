# Waiting batches with filters got other writes refused

**Found by** the core tester, a model, as a lead from reading `Intake.take`. A simulator scenario then showed it.

**How it showed.** Fifteen batches of 4 MiB with a `patch_where` waited to be indexed ahead. A plain batch of 4 MiB got `overloaded` for as long as they did, from an idle primary.

**Cause.** They held their share of the 64 MiB of unanswered writes, on the primary and on the node that had forwarded them. Other writes are meant to pass them.

**Fix.** Once parsed, such a batch moves to a second budget of 64 MiB. The primary says `Working` at once, on which the sender gives back its share.
Holding them to half of the one budget was rejected: the repeat of a batch of over 16 MiB would be refused, and it is the repeat that keeps a slow batch alive.

**Test.** `LargeBatchTest.batchesThatWaitToBeIndexedAheadLeaveRoomForOtherWrites`. Not run on real processes.

**Cost.** One more message for each such batch. A primary may hold 128 MiB of batches, all of which the heap's ledger counts. Their bodies still count against the
server's limit of an eighth of the heap, so on heaps under 1 GiB they can still crowd out bodies of over 8 KiB at the node that took them.

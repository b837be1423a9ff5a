# A batch was told "not applied", and was applied

**Found by** a model tester reading `RoundIntake`, and then shown on real processes in three runs of three.

**How it showed.** With partitions, two sales contended for one listing. The first got 412, and the second was deferred to the next round. Its node stood still for 1.2 s, and answered 503 "was not applied". The stock had fallen, so a repeat would sell twice.

**Cause.** The primary asks whether a deferred batch's client still waits, and the node that says no tells the client that nothing was applied. That is true only if no batch starts while a question about it is open.
`QueuePlace.claimAfter` let one start if no seq had been taken meanwhile, as after a round of only refusals.

**Fix.** An open question bars the batch. The other two askers, `LateRequestFilter` and `BulkScheduler`, were read for the same mistake, and start a request only from its answer. One partition defers nothing.

**Test.** `RoundRunnerTest.aDeferredBatchDoesNotStartWhileItsClientIsBeingAsked`, which fails under `BATCH_STARTS_WHILE_ITS_CLIENT_IS_ASKED`, the old code.
Its first form failed with and without the fix: only a round that is late defers anything, so the votes had to be slowed.

**Cost.** Such a batch waits for one round trip.

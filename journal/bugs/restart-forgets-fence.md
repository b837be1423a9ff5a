# A partition forgot its promise in a restart

**Found by** a tester, a model that had not written the code, on the real programs of 0.4.0.

**How it showed.** Every node of a partition agreed to `recover`, restarted, and reached the old primary first. It published the round that had been given up, and the cluster stopped.

**Cause.** The promise was a field, and a primary delivered rounds without a lease.

**Fix.** The promise is synced in `identity` before the answer (`PrimaryFence`). A fenced node passes it to the candidate, so a builder that was not asked has it too. A primary delivers only under its lease.

**Tests.** `GroupRecoveryTest.aPromiseOutlivesARestart`, `andPassesToABuilderThatWasNotAsked` and `aPrimaryWithoutALeaseDeliversNothing`, each with a weakening. The random runs restart nodes during `recover`.

**Cost.** Two syncs on each node of a partition for a recovery, and two at each later start.

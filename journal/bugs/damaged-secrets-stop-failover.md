# While the secrets file was half copied, the coordinators refused everyone

**Found by** the guards tester, a model.

**How it showed.** With the file cut short, a killed primary was not replaced until the file was whole again.

**Cause.** ZooKeeper was given the file's path as its key store, and reads it for every connection. Each call to the record is a new session.

**Fix.** The coordinators' context is made once, from the file as it was at the start. For an existing ensemble the identity may be renewed, so `RenewedContext` reads it for each connection and keeps the last sound one.
A file whose key is not its certificate's counts as damaged. A private copy of the file, as proposed, would have left the authority's key on disk after a kill.

**Tests.** `SecurityIT.onlyThoseWithASecretAreServed` cuts the file under running coordinators, and `SecretsFileTest` mixes two authorities. Both fail on the old code. The fall-back of `RenewedContext` has no test.

**Cost.** None. That `can_fail_over` was true meanwhile belongs to `can-fail-over-lies`.

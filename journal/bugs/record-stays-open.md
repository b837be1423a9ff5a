# Turning on secrets left the record open to an ensemble's other clients

**Found by** the guards tester, a model, from a caveat in the manual.

**How it showed.** On an existing ZooKeeper, a client with no identity read and rewrote `/tessera/record` of a cluster that ran with secrets.

**Cause.** The ACL was set only when an entry was created.

**Fix.** A node with an identity closes `/tessera` and all below it before it first registers. The root goes last, so an interrupted pass is done again by the next node.

**Test.** `SecurityIT.turningOnSecretsClosesTheRecordOnAnExistingEnsemble`, which fails on the old code.

**Cost.** One more request at each start. Turning secrets off again on such an ensemble takes opening the ACL with ZooKeeper's own tools, as it did for a cluster that was made with them.

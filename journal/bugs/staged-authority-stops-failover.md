# The next secrets file, put in place early, silently ended failover

**Found by** the tester of the operator's tools, a model, on an existing ensemble. The nodes kept their old keys and reported `can_fail_over`. When the primary was killed, nobody took over.

**Cause.** The identity for such an ensemble is read again for each connection, so that an operator's certificate can be renewed. By default that file is the secrets. The registry's lasting session kept the old subject, and a takeover's fresh ones showed the new, which the ACL refuses.

**Fix.** A secrets file with another authority is not taken up (`CoordinatorTls`), just as the HTTP side does not take it.

**Test.** `CoordinatorTlsTest.theNextAuthorityIsNotShownToAnEnsembleBeforeTheRestart` failed before.

**Cost.** From then until the restart, a change of `--coordinator-ca` is not taken up either.

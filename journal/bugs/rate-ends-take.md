# A key's rate ended every take

**Found by** the tester of the operator's tools, a model.

**How it showed.** With an export key of `--rate 2`, each `take` ended at its first 429.

**Cause.** Every refusal was final. The thread that renews the node's hold also ended at its first failure.

**Fix.** A request that was shed is repeated for 10 s, and renewals go on until the backup ends.

**Test.** `BackupCommandTest` and `BackupDownloadTest.aRenewalThatFailsIsNotTheLast`.

**Cost.** A third backup from one node is refused after 10 s, and not at once.

# The sink waited for ever for a cluster that was replaced

**Found by** a model that tried other testers' leads on the programs of 0.4.0.

**How it showed.** After `recover --new-cluster` the task was `RUNNING` and wrote nothing.

**Cause.** It retried with a client that keeps to the old cluster's id.

**Fix.** It connects anew after any failure, and writes only to a cluster that honours one of its tokens. Otherwise it fails.

**Test.** `KafkaRecoveryIT.whatARecoveryGaveUpIsWrittenAgainAndANewClusterIsFollowed`.

The options and the costs are in [the design](../kafka-checkpoints.md).

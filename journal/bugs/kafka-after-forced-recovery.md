# The sink did not notice a forced recovery

**Found by** a model that tried other testers' leads on the programs of 0.4.0.

**How it showed.** After `recover --accept-data-loss`, 200 of 210 listings stayed wrong beside a task with no lag.

**Cause.** Nothing tied a committed offset to the writes that it stood for.

**Fix.** Offsets are committed with tokens. A task checks its token every second and after each write, and goes back to the newest one that the cluster honours.

**Test.** `KafkaRecoveryIT.whatARecoveryGaveUpIsWrittenAgainAndANewClusterIsFollowed`.

The options and the costs are in [the design](../kafka-checkpoints.md).

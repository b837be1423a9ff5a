# One stale node spoke for a partition

**Found by** a tester, a model that had not written the code, on the real programs of 0.4.0. Another found it as `recovery-stops-partitions`.

**How it showed.** Two rows of three saved batches behind a cut. `recover` of the primary's group succeeded in the third. With every node back, reads, writes and backups stopped for good.

**Cause.** `GroupAgreement` was content with one answer from each partition, however stale.

**Fix.** The asker reads each partition's roster from the coordinators, and needs a member of every commit set with its listed disk (`PartitionQuorum`). If its own group may have lost a round it needs more: the builder's unbroken run with the rest of a commit set, or every member. The refusal names the silent nodes and `--new-cluster`. See [Evidence between groups](../evidence-between-groups.md).

**Tests.** `GroupRecoveryTest.aStaleNodeDoesNotSpeakForItsPartition` and `norDoBothStandbysForARoundThatOnlyTheirBuilderHas`, each with a weakening.

**Cost.** After the loss of two rows of three, the cluster goes on only under a new id.

**What failed.** Meeting every commit set seemed enough. But a builder's uncommitted `PUBLISH` is the best log when it returns, and is then committed.

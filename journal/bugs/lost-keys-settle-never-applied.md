# lost-keys-settle-never-applied

**Found by** a model, testing [new clusters with partitions](../new-partitioned-cluster.md).

**How it showed.** After `--give-up last-keys`, `settle` said `never_applied: true` of a write that was there.

**Cause.** An absent key was taken for unused if its age was under ten minutes. Nothing recorded that keys had been given up. The Java client had its own copy of that rule.

**Fix.** The state keeps the served time of the loss, which an alignment that skips rounds sets, and so does a salvage without a run of keys. A remembered refusal then carries the time since, as `keys_kept_ms`.
The server and the client call only a younger key unused. Served time never runs faster than a client's, so that errs towards "unknown".
Refusing every settle for ten minutes would have been simpler, but a client must settle before it can write on.

**Tests.** `NewPartitionedClusterTest.aKeyThatWasGivenUpIsNotCalledUnused`, which fails under `LOST_KEYS_PASS_FOR_UNUSED`, and `RecoveryTest.aKeyWhoseRunWasGivenUpIsNotCalledUnused`. `WritesTest` and `UnsettledWritesTest` have the answers. The tester's script holds.

**Cost.** One optional number in a checkpoint of log 5. Before the formats have risen, [a bound takes its place](salvaged-keys-mid-upgrade.md).

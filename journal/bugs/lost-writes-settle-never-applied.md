# `settle` said `never_applied` of acknowledged writes that a recovery gave up

**Found by** the model tester of the operator's tools, after `recover --give-up` of records.

**How it showed.** 27 acknowledged keys got 409 with `never_applied: true`, while their tokens got `write_lost`.

**Cause.** A key is logged with its write, and goes with it. [The earlier fix](lost-keys-settle-never-applied.md) noted a loss only where a write stayed and its key went.
The first guess was that only `Salvage` lacked the note. In the simulator a plain forced recovery and a new cluster lacked it too, with one partition and with two. A restore did not set it either.

**Fix.** No log can show that it lacks no later write. So every break in the history sets the time of the loss: a jump of seq, the first round of a forced primary, new ancestors, an alignment and a salvage.
That includes a takeover in doubt. Under 0.4.0's formats [the bound](salvaged-keys-mid-upgrade.md) now applies after any of them. A clone keeps its original's time, since the original's later writes were never its own.

Answering `write_lost` is not possible, since nothing is left that names those keys. They get `settled` with `never_applied: false`.

**What failed.** The first version passed every scenario, and failed 4 of 64 random seeds, among them `cluster` 31 and `partitions` 21. The `detail` of `settled` changed while keys were lost, so a key had two answers.
That was so since the earlier fix, but those runs had not met it. The text is now the same always, and leaves the past to `never_applied`. `aKeyThatWasSettledBeforeARecoveryKeepsItsAnswer` has the case.

**Tests.** Seven cases of `LostKeysTest` failed before, and two are its control. `BestEffortBackupTest` checks each restored group. The tester's script now gets `never_applied: false` for those 27 keys.

`NewPartitionedClusterTest.aNewClusterThatHasAllKeysVouchesForThem` was wrong: its new cluster cannot be told from the one in `LostKeysTest.inANewClusterFromOlderLogs`, which has lost a key.
It now requires that all keys since the founding are vouched for. `LOST_KEYS_PASS_FOR_UNUSED` removes the note where it is now made.

**Cost.** For ten minutes after a recovery or restore, even one that lost nothing, a settle cannot vouch for a try from before it. In a cluster that has ever had one, the same holds during an upgrade from 0.4.0, for tries from before a node's restart or the rise.

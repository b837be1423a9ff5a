# Served time started again when the primary's group had lost its disks

**Found by** a model that tested the fixes of recovery.

**How it showed.** After `--give-up last-keys`, `keys_kept_ms` was negative, and no new key could be settled as never applied.

**Cause.** The alignment took the partitions' served time, but the primary's writer went on counting from its own.

**Fix.** The writer takes the time that it has aligned to.

**Test.** `NewPartitionedClusterTest.servedTimeDoesNotGoBackWithThePrimarysGroup`.

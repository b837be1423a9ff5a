# An upgrade failed on a partition that had been read and had expired

**Found by** the model that tested the sink's checkpoints.

**How it showed.** Beside a cluster that was once restored, every task failed, though nothing was missing.

**Cause.** An offset at the start of the log was taken for an operator's rewind.

**Fix.** It is not, if it was committed and is also the end.

**Test.** `KafkaRecoveryIT.anUpgradeBesideARestoredClusterNeedsNoRecordThatWasRead`.

If such a partition gets a record during the upgrade, it looks like a rewind again, and needs `accept.gaps.until`.

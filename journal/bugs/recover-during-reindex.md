# A partition that was recovered across a schema switch crashed

**Found by** a tester, a model that had not written the code, on the real programs of 0.4.0.

**How it showed.** A builder and a standby finished their part of a re-index, and were lost. The standby that was recovered logged the switch, and exited at every start.

**Cause.** The primary trusts a report that a partition is indexed. A log that is forced, or on old disks, can lack the merges behind that report. `PartitionWriter.publish` did not look.

**Fix.** A builder publishes a switch only once its own segments are indexed for it. It has the next schema, so it is already indexing them, and the primary delivers the round again until then.

**Tests.** `GroupRecoveryTest.aPartitionIndexesAgainWhatOnlyItsLostNodesHadIndexed`, with a weakening.

**Cost.** Reads and writes wait while that partition indexes again. A log in which 0.4.0 has already logged the switch is not mended.

**What failed.** The plan was to refuse this recovery. But that log has every write, and a refusal would not have covered old disks.

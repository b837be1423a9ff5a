# An outage counted towards `--keep-deletes`

**Found by** the tester of the write path, a model.

**How it showed.** A quiet cluster of two lost its standby. The whole outage counted as served time, and afterwards a late put brought a deleted listing back.

**Cause.** The clock ticked whenever the log was all committed. That is also true of a primary with no standby, since it refuses writes before they reach the log.

**Fix.** The primary tells its writer at every tick whether a batch could get through: it is listed, is not handing over, is not holding writes for a standby, and a standby has confirmed it within 250 ms. The
writer adds its own reasons to refuse a put, a short disk and merges that are behind. The clock ticks only if there is none. Idempotency keys age by the same clock, and gain the same.

**Tests.** `OutcomesTest.theLossOfAnIdlePrimarysStandbyAgesNoDelete` and `aFullDiskAgesNoDelete`, in the simulator. The first was seen to fail without the fix. The tester's script holds.

**Cost.** Keys and deletes are kept longer on a cluster that often refuses writes, and none expires while the primary's disk is short. Not measured.

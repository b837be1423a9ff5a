# The previous release replayed a log that had risen beyond it

**Found by** `RollingFromSecondReleaseIT`, on its first run. No release had it.

**How it showed.** `7a438ea` was started on a directory of the new formats. It refused to take part, as it should, but one log file had changed.

**Cause.** A record has the first version that can express it, and the configuration that raises the formats could be expressed in version 1. The commits after it are of version 1 or 2 as well, though their keys and versions are of
log format 3. While the checkpoint was still from before the rise, nothing stopped the old release. It replayed everything, marked the log as synced, and only then looked at the formats. That this is what changed the
file is inferred from the old code: the directory was gone. The mark is harmless. Reading the new parts need not be, since that release takes what it cannot decode for damage.

**Fix.** A configuration of log format 3 is a record of version 3. The old release stops when it meets one, before it has written to the log.

**Tests.** `LogRecordTest.anEarlierReleaseStopsAtTheRecordThatRaisesTheLogBeyondIt` failed before. The rolling test meets the case only when no checkpoint follows the rise.

**Cost.** None.

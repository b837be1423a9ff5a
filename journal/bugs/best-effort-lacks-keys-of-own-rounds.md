# A best-effort backup still had a batch without its key

**Found by** a model that [tested the fixes of the losses](../testing-the-fixes-of-losses.md), by reading, and then on real processes.

**How it showed.** Every group goes back to old disks and takes a write. Then the partitions get their true disks back, which have a sale that the primary lacks, and writes stop.
The restored best-effort backup had the sale. Its repeat got 200, and took the stock from 9 to 8.

**Cause.** [The partitions' keys](best-effort-lacks-keys.md) were taken only if the primary's group counted as having lost rounds. Here that group has the latest epoch, so it is the furthest, and the partitions count as the losers.
No log is rolled back, so their own rounds are restored all the same.

**Fix.** A partition with rounds that the furthest group lacks always gives its keys. The repeat now gets `write_lost`, as the batch's token does. Taking every partition's keys would do too, but is 24 copies for a node that is sized for one.

**Test.** `BestEffortBackupTest.aBatchKeepsItsKeyThoughThePrimaryWentOnWithoutIt` got `settled` before, and fails under `KEYS_OF_OWN_ROUNDS_ARE_LEFT_OUT`.

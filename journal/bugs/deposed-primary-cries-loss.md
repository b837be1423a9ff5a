# A replaced primary asked for a restore

**Found by** a model checking the cluster under faults.

**How it showed.** A primary was cut off for 8 s and replaced. As the cut healed it heard a builder first, and logged that committed writes were lost and a backup must be restored. Nothing was lost, but an operator who obeyed would have lost all since the backup.

**Cause.** The builder had rounds that this primary lacked. The 5 s of patience counted from the last good report, so the cut itself had used them up.

**Fix.** They count from the first report at odds, and the primary must have vouched since then, which a replaced one cannot. Patience alone would have failed while the cut within its own group lasted.

**Test.** `LossAlarmTest` failed before. Its second case requires the alarm after a real loss.

# A restore with partitions took itself for a forced recovery

**How it showed.** A cluster that had once been recovered by force was backed up at seq 10000000001002. Its restore gave the next write 10714275807001. Nothing was lost.

**Cause.** A primary jumps if its epoch is 10^10 or more past that of the last round. A restore counts rounds afresh, so there was no last round, and the epoch was compared with 0.

**Fix.** `Repartition` gives every group one round term: the new cluster's first epoch, from the seq after the backup's last. A checkpoint now keeps such a term before the first round.
Skipping the comparison when there is no round would have been shorter. But a restored cluster may itself be forced before any log has its first round, and must then jump.

**Test.** The known issue's script became a case of `RepartitionIT`, which failed before the fix with those figures.

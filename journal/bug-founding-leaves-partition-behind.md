# A partition that had a takeover during `--new-cluster` was left behind

**Found by** seed 2660 of `partitions`. It first failed for the checker's own fault, which saw no change to a replaced cluster's rosters.

**Cause.** The founding's poll waited 3 s for a silent node. Meanwhile a partition restarted and opened another epoch. Its logs were then past the end that the new cluster admits, so none of its nodes moved.

**Fix.** The founding reads the partitions' records again after the poll, and is refused if an epoch has changed.

**Wrong guess.** That a candidate which the poll had seen was not allowed for. Allowing for it changed nothing, since the poll had seen the earlier leader.

**Test.** Only that seed, which passes now. It still needs a scenario.

**Left.** A takeover in the moment between that read and the partition's hearing of the new cluster does the same. The nodes keep their data.

# The chart started one node too few

**Found by** a model that tested the operator's tools of 0.6.0.

**How it showed.** With two partitions and `perPartition: 5`, the chart started 13 nodes. The primary's group took four, and one partition had only four.

**Cause.** The chart added three for the primary's group, but nodes are placed evenly until that has four.

**Fix.** It adds four once `perPartition` is over four. Up to there the last node goes to a partition.

**Test.** `check_a_fifth_row_is_whole` in the chart's rehearsal, which finds 13 in the old chart.

**Cost.** Such an installation gains a node at its next upgrade.

# Partitions that are short of cores answer almost nothing under a flood

**Open. Found by** `GatherOverloadIT`, three times, and then shown on two cores by a model that listed the known bugs of 0.6.0.

**How it shows.** With two partitions on two cores, 2 clients got 34 answers in 15 s, and 200 clients none of 800. One partition kept three quarters of its rate.

**Cause.** Not known. The refusals came at the read's deadline, and not at the gatherer's. `GatherAdmission` lets every gatherer start a whole list however small its window is, which is a guess.

**Test.** `known-issues/run gather-overload-collapses` is expected to fail. Its one run here, on crowded cores, did not: the two floods got 8 and 45 answers against 64, and it judges by the better. So it needs quiet cores, and perhaps a stricter rule.

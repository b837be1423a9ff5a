# A resumed import raised the floor over rows that had been rejected

**Found by** the leads tester, a model. An import rejected ten rows and was stopped. The run with `--from-line` exited with 0 and raised the version floor, so the mended rows were refused.

**Cause.** Only the run's own rejections held the floor back.

**Fix.** The printed `--from-line` carries the line of the first rejected row, through any number of stops. Skipped rows are also judged again, for a user who gives just the line.
If either finds a rejection, the run names it, leaves the floor, and exits with 1, as it would have without the stop.

**Options.** Judging again is not enough alone: it misses what the cluster rejected, and what an option added to the second run would have spared. Never raising the floor after `--from-line` would leave every clean resumed import open to late puts.

**Test.** `ResumingTest.aRejectionIsHandedOnThoughALaterOptionWouldHaveSparedTheRow` and `aLineAloneFindsTheInvalidRowsBeforeIt`.

**Cost.** Skipped rows are converted, where they were only parsed.

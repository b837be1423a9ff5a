# A merge that only a paused standby held stopped writes

**Found by** the core tester, a model, as a lead from reading `MergeGate`. A simulator scenario then showed it.

**How it showed.** One standby reported that it held a merge's file, and paused. The other was still copying it. A second later the merge was logged, and no write committed until that copy ended.

**Cause.** The gate believed a standby's last report until the child was dropped, 3 s later.

**Fix.** While any standby keeps up with the log, within 0.5 s, the file must be on one that does. That also covers a holder that still reports but whose disk or link is stuck.

**Test.** `FilesTest.aMergeWhoseFileOnlyAPausedStandbyHasHoldsNoWriteUp`. Not run on real processes.

**Left.** A holder that stops within 0.5 s before the record, or after it, still leaves writes waiting for the other's copy. Only waiting for both standbys would prevent that,
and one slow standby would then stop all merges.

**Cost.** Merges wait for the slower copy while the faster standby trails the log. Not measured.

# An unanswered batch waited while others kept a slow link busy

**Found by** a model tester, as a lead from reading [the fix for slow links](slow-forward-never-commits.md). A simulator scenario showed it.

**How it showed.** A batch's answer was lost, and later batches kept the link to the primary busy. It had no outcome after 20 s. By the code it could wait 20 minutes.

**Cause.** Its 10 s of patience stood still while any batch was crossing, even one behind it.

**Fix.** Batches cross in order. Once the primary has answered a later one, or asked about it, the 10 s run.

**Test.** `LargeBatchTest.oneThatIsLostIsNotAwaitedWhileLaterOnesKeepTheLinkBusy` failed before. It was not run on real processes.

**Cost.** A batch that the primary holds for over 10 s gets `outcome_unknown` on a busy link, as it does on an idle one.

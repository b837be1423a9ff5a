# A standby that had restarted renewed no lease

**Found by** a tester, a model. While the coordinators were down, a standby was restarted, or fell behind and copied the index. 30 s later everything stopped, though all nodes were in touch.

**Cause.** Only the listed incarnation of each standby renewed the lease, and only the coordinators can list another.

**Fix.** A later run at the standby's port of its machine stands in, with any disk, if it first answers while the lease is held. It counts for no commit and no vouch.
In return a forced recovery needs one process of an old member to answer both when it is fenced and 33 s later. No other run can have had its port meanwhile, so the lease is over before the next one answers.
A process keeps the upper half of its incarnation, so it is known again after it has dropped its log. Nobody stands in while a node of 0.4.0 may run the recovery.

**The option that lost.** The tester proposed that any run with the listed disk renews. But a fenced standby that returns on an old disk has forgotten the fence, and would revive a primary that has been passed.

**What no design can do.** Once the lease is over, the primary cannot tell a standby that was down from one that took part in a recovery and was then rolled back: both have the same disk and say the same.
So a standby that is down for over 30 s while the coordinators are, still stops the cluster until they are back. The manual now says so.

**Tests.** In `LeaseTest`: `soDoesAStandbyThatRestartsAgainAndAgain`, `aRecoveryFailsIfItsMemberRenewsTheLeaseFromAnOldDisk` and `aFencedStandbyThatReturnsOnAnOldDiskRevivesNoLease`, the last two with weakenings.

**Cost.** A recovery starts its wait again if its only member restarts, and fails if that stays away. The wait ends at a poll, a few seconds later than it did.

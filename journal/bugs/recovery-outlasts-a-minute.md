# A forced recovery took just over a minute

**Found by** the simulator: `cluster` seeds 1001260, 1001525 and 1007216 of 14,000 new ones, with "waited in vain until a node answers". With more patience each ended after 60.1 s.

**Cause.** The roll call takes 20 s beside a damaged node, and the old lease 33 s. Since [the lease's fix](returned-standby-renews-no-lease.md) the lease is over only when a poll says so, and each poll waited 2 s for the silent nodes.

**Fix.** The fenced nodes are also polled by themselves. The test's limit is unchanged, and those recoveries take 58.1 s.

**Test.** `LeaseStandInTest.aRecoveryEndsSoonAfterTheTermThoughOthersAreSilent` failed before. Its first two forms passed without the fix: a refused connection ends a poll at once, and the bound was too wide.

**A fourth seed,** 1012633, had the same words and never ended. That was the dead relay of `3d39a2fc`: with that fix switched on only from the recovery's claim, it passes.

**Cost.** Two more small messages a second for each fenced node, during a recovery.

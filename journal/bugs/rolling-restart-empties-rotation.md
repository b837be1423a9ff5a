# The manual's rolling restart left no node ready

**Found by** the third operator tester, a model. With 300,000 listings and no pause between machines, `/health/ready` failed on all three nodes for up to 12 s.

**Cause.** `status --wait` returned once its node served. A node warms for up to 20 s more, and a balancer sends it nothing meanwhile.

**Fix.** It waits for `/health/ready` too.

**Test.** `StatusCommandTest.aWaitGoesOnWhileTheNodeIsOutOfTheRotation` failed before.

**Cost.** Up to 20 s more for each machine.

# One simulated seller in 20,000 seeds could never save its batch

**Found by** a run of seeds 0 to 19,999 on `92e31f92`. Seed 17229, which has no faults, was the only one that failed.

**Cause.** The seller gave up every try after 160 ms. Its batch had two filters, and with that seed's tiny steps took 200 ms or more. A node [must not apply a try whose client has left](late-request-applied.md), so it dropped each.
The test was wrong: it asked for a write that the product has to refuse. The Java client keeps a try open for its whole `writeTimeout`.

**Fix.** After the storm, a seller that is seen to give up a try waits 3 s from then on, which is the longest that a seed could draw for it. During the storm nothing changes, and every batch must still be saved within the same 60 s. The seed passes.

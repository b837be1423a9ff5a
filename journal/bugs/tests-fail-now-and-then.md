# Tests that a stall, or a stranger, could fail

**Found by** the upgrade tester, a model.

**How it showed.** Another program's write reached `UpgradeIT`'s cluster and took a seq. `ApiContractIT` failed in 3 of 7 runs in which a node was stopped for 0.5 s.

**Cause.** Tests' clusters listened on the machine's loopback. Several assertions took one sample of a view that covers the last 400 ms.

**Fix.** `bin/test` starts every test JVM in a network namespace of its own, which also keeps the forks from each other's ports. Maven stays outside, so it can still fetch; the earlier releases and npm's
packages are fetched first. Giving each cluster secrets would have changed what the tests exercise. Without root there are no namespaces, and the tests run as before.

The sampled assertions wait, for at most 30 s, until they hold together; none was changed. `UpgradeIT`'s empty result must be a real one, and HAProxy's check has a time limit of its own.
One was the product's fault: a stopping primary gave up its handover after one late poll. It polls again within its 6 s, which `HandoverTest.aStoppingPrimaryOutwaitsAStandbyThatStalls` shows; that fails without it.

Not changed: an upgrade test repeats its first key at the end, so one that takes over 11 minutes fails with a misleading message. A lower timeout would only fail it sooner.

**Cost.** A node that stops while another is frozen may take 6 s longer. Isolation let the acceptance tests go from three forks to five on 32 cores.

**A weakening that was not always caught.** `BLOCKED_EXPORT_KEEPS_ITS_PIN` went unnoticed once, with a load of 90 on 32 cores. Its test took an export for blocked after 300 ms. A cold JVM can still be making slices then, and a slice finds the
revocation without the watch. The test now waits until no slice has been made for a second. That cause was read from the code, and not seen.

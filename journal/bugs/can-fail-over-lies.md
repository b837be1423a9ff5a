# `can_fail_over` was true while no standby could take over

**Found by** the replication tester, a model, with a firewall between the standbys and the coordinators.

**Cause.** Only the node that was asked had to reach the coordinators.

**Fix.** Some node beside the primary must say that it could claim. A standby says so only if it also hears the other standby, which it asks every 2 s: two standbys that are cut from each other
cannot gather evidence either.

**Tests.** Two scenarios of `ProgressTest`, one for each cut. Both failed before.

**Cost.** One poll every 2 s from each standby. A cut shows after about 5 s.

# Two commands acted before they had checked their options

**Found by** the second operator tester, a model.

**How it showed.** `cluster up --secrets FILE --max-lag 2s` said "nothing was changed" and had turned secrets on. `init --max-lag 20ms` made a cluster that refused most reads.

**Cause.** `cluster.json` was written as soon as the coordinators answered, which is before the limits can be compared. The least limits were constants of the HTTP handler.

**Fix.** An existing cluster's file is written when its nodes start. The least and greatest limits are in `Limits`, and `init` and `cluster up` use them too.

**Tests.** `CommandLineIT.aClusterKeepsItsDataThroughDownAndUp` and two rows of `MainTest`, which fail on the old code.

**Cost.** `init` and `cluster up` refuse durations under 500 ms and a pin limit under 1 MiB, as `set` did.

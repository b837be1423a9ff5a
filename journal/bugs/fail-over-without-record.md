# `status` says "can fail over" while the coordinators have no record of the cluster

**Open. Found by** a model that tested the operator's tools of 0.6.0.

**How it shows.** The coordinators lose their data while the nodes run, and `init --cluster-id` is left out or lacks the `--cluster-name`. `status --wait` passes. When the primary dies, no takeover comes.

**Cause,** by reading. `CoordinatorClient.isInTouch` needs only a read of the list of nodes, which succeeds on an empty ensemble.

**A fix to try.** Tell an absent record from no answer, count it as out of touch, and have `status` name the command.

**Test.** `known-issues/run fail-over-without-record` is expected to fail, and its control passes.

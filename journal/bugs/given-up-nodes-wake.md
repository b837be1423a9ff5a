# Nodes that a recovery had gone on without acknowledged writes when they woke

**Found by** the core tester, a model, in [the fix for paused nodes](recover-outwaits-paused-node.md), whose `--give-up NAME` makes the case easy to reach.

**How it showed.** The primary and a standby stood still, and `recover` went on without them. They woke, and for a second committed new writes, which every node then dropped. Fresh reads missed acknowledged listings.

**Cause.** A forced recovery fences nobody that is silent, so the woken nodes confirmed each other until one of them polled the coordinators.

**Fix.** A primary that has heard no standby for 3 s, by a clock that runs through pauses, commits and vouches for nothing until it has read the record (`Lapse`). No recovery passes a silent node sooner than that.
If the record is lost it steps down. If the coordinators do not answer for 8 s it goes on, since writes must not depend on them.

**Tests.** `ForcedRecoveryTest.aGroupThatWasGivenUpAcknowledgesNothingWhenItWakes`, which failed before, and `aGroupThatWakesWhileTheCoordinatorsAreDownGoesOn`. Two weakenings of
freshness were no longer caught, since this rule covers their scenarios too, so they take it out as well.

**Cost.** One read of the record after such a silence, and 8 s more without service if the coordinators are down then. Not measured.

**Left.** A group that is cut off together, or that wakes and cannot reach the coordinators, goes on, just as it must when they are down. The operator has to stop such nodes, and the refusal says when it is safe to name one.

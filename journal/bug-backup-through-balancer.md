# A backup through the shipped balancer failed

**Partly fixed:** the manual is right, but such a backup still fails.

**Found by** a model tester of this round's fixes. `backup take` through `deploy/nginx.conf` got `snapshot_expired`, though the manual said that it passes the whole API.

**Cause.** One node holds a backup, and the balancer passes the later requests to others.

**Fix.** The manual says to give a node's own address. There is no test, and no cost.

# A backup through the shipped balancer failed

**Found by** a model tester of recent fixes. `backup take` through `deploy/nginx.conf` got `snapshot_expired`, though the manual said that it passes the whole API.

**Cause.** One node holds a backup, and the balancer passes the later requests to others.

**Fix.** A backup's id names the run of the node that holds it. Any other node passes a read or the end on to that one, over the nodes' own connections. Digests are made by the holder, so comparing still moves no data.
The messages need no rise of the wire format, since only a node that takes them gives such an id.

**Rejected.** The first fix only told the operator to give a node's address. Having the command go there itself fails where only the balancer can be reached. Repeating a read until it meets the holder fails
under `least_conn`, which may never choose a node that has a long export in hand. Pinning the path in `deploy/` would mend two configurations, and no others.

**Test.** `BackupIT.aBackupIsTakenThroughAnyNodes` failed before. The tester's script holds.

**Cost.** Through a balancer most bytes cross the network twice. Not measured. A node of an earlier release behind the balancer still fails the backup.

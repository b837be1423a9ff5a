# A best-effort backup missed a running node's log

**Open. Found by** a model that tested the operator's tools.

**How it shows.** A node stops, another joins the group and takes writes, and then all stop. The coordinators stay down, and only those two start. A backup through the first has 3 of 23 listings.

**Cause.** Neither node has heard of the other as a member, and only the coordinators and the absent nodes know both.

**Tried.** Polling also the members that the answers' rosters name. Its scenario passed without it, since a node already learns a later roster from any member that runs. It was dropped.

**Why it stays.** The asked node sees the same as if no later member existed. It could only refuse whenever the coordinators and a member are both down, and that is when this backup is needed. Taking one through each running node finds the best.

**Test.** `known-issues/run best-effort-misses-running-log`.

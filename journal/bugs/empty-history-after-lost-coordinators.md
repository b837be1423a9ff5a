# Empty nodes began a history under an old cluster's id

**Found by** the operator's-tools tester and the replication tester, both models. Two of three machines were lost, each with its coordinator. After the manual's
`init --cluster-id`, the two empty nodes elected a primary of epoch 1 and issued seq 1 again. The survivor took that log for its own, since the ids agreed, and the last copy
of the catalogue was overwritten.

**Cause.** `init --cluster-id` wrote the roster of a cluster that has never run, under which any two nodes are evidence.

**Fix.** It writes `Roster.LOST`, whose group is one member that no node can be. That needs no new format, and a node of an earlier release waits for it too.

The testers proposed that any node with a roster in its log should then replace it. That is not enough. Say that the survivor was once the primary, and that the two lost nodes
took over and wrote. Its old roster and two empty disks pass for evidence, and it would use their epoch and seqs again. An empty disk has forgotten its promise, which does no
harm only while the coordinators remember. So a roster is restored only when its primary and one of its standbys answer with their listed disks and know of no later claim
(`Evidence.ofBeingNewest`). Any takeover would have fenced one of the two. Otherwise the cluster waits for `recover`, whose epoch is then the time, because an earlier forced
recovery may be known to nobody.

A node used to start with the last *committed* group of its log. An idle cluster's newest `GROUP` record is not known to be committed after a restart, so the proof would have
failed needlessly. A group is logged only once the coordinators hold it, so the node takes the last one, committed or not.

**Tests.** `LostRecordTest`. The weakenings `LOST_RECORD_AS_NEW`, `LOST_RECORD_FROM_ANY_NODE` and `FORCED_AFTER_THE_LOST_RECORD` each put a part of the old behaviour back,
and each fails one of its scenarios.

**Cost.** Availability. If the coordinators are lost together with the primary's disk, or with both standbys' disks, the cluster needs `recover` where it used to go on by itself.

# `recover --new-cluster` was accepted by a cluster that worked

**Found by** the model that tested [the remounted disk's fix](remounted-disk-never-rejoins.md). With partitions, once a leader had a `doubted-*` directory, the command founded a new cluster, and every application had to reconnect.

**Cause.** A node's report had one text for two things: what keeps it from its role's work, and what an operator should merely know. The guard took any such text of a leader for a stuck group. A link with a working detour, and misplaced listings, opened it in the same way.

**Fix.** The report has both: `hardship` and `remark`. The status shows either, and decisions read only the first.

**Test.** `NewPartitionedClusterTest.soIsOneThatWorksThoughItsLeadersNameATrouble` fails when the two are joined again.

**Cost.** One more optional member of a report. A node of 0.4.0 does not show it.

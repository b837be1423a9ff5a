# Nodes of a trial restore took over the original cluster

**Found by** the operator's-tools tester, a model. A restore was tried on two spare nodes without `--clone`, and they were later started with the original's coordinators. They
deposed its primary, served the backup's data, and left the cluster down.

**Cause.** A restore keeps the cluster's id, and its epoch outranks all others. A node took a record that was behind its own epoch for one that had been rolled back, and
promised any epoch that it heard.

**Fix.** Takeovers move the epoch by one. Only a restore or a forced recovery moves it by thousands, and both begin in the coordinators' record. So:

- A node that is over 1,000 epochs ahead of the record does not join, register or repair it, and logs why.
- A node ignores a message from that far ahead until the record confirms the epoch. That also keeps out a restored node of an earlier release.
- A node does not start with a group that is that far behind its promise. A restored log names the original's addresses, which it used to probe when its coordinators were silent.
- A forced claim can lift the record past such a node, which may then join. Its log is not adopted.

The tester proposed a lineage in the record and in each node's identity. That is exact, but it needs two new formats, an older node would drop it when it rewrites the record, and it
would not know a directory that was restored before. The record's `forcedIn` was tried on paper too. It misses a node that has joined the restore and holds no record yet.

**Tests.** `StrangersTest.nodesOfARestoreLeaveTheOriginalAlone` and `aLeapThatTheCoordinatorsDoNotKnowDeposesNobody`, which fail under the weakenings `REPAIR_FROM_A_RESTORE` and
`BELIEVE_A_LEAP`.

**Cost.** After a forced recovery a node rejoins only once it reaches the coordinators. A record that is rolled back past a forced recovery is not repaired, and needs a new ensemble.

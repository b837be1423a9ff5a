# Bug: `unnamed-group-is-passed`

After the coordinators' data was lost, `recover` knew only the nodes that the answering logs named. A group of newer nodes that worked behind a cut was outranked, and dropped its writes when the cut ended.

We had [argued](cut-off-group-after-lost-record.md) that no node can tell. That is true, but the loss came from the shared id and not from the ignorance. The way on is now
[a new cluster](../new-cluster-ids.md), which that group neither joins nor obeys.

`NewClusterTest.aGroupThatNoLogNamesKeepsItsWritesAfterTheRecordIsLost` has the cut and its healing. `NewClusterIT` has the same cast on real processes, where the sides are parted by having
other coordinators and addresses, which needs no network namespace.

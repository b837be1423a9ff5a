# A node that was still copying gave another `cluster_id`

**Found by** a model that tested the operator's tools. It takes plain use.

**How it showed.** In a follower, or a cluster that had been promoted, a new node gave the coordinators' id while it copied. A client that connected through it kept to that id, which no node had afterwards, and failed for good.

**Cause.** Only the log says whose history a cluster has. Without a state the node fell back on its coordinators' id, as in [a founding](new-cluster-at-empty-node.md).

**Fix.** A node without a state gives `null`, and refuses a request with `Tessera-Cluster` as `unavailable`, as one does that has not joined. The answer to `recover --new-cluster` names the coordinators' id, which is a new cluster's history too.

**What remains.** A node that replays an old log gives the history of its state until it passes a forced promotion.

**Test.** The first assertion of `FollowerRecoveryTest.aNewClusterDescendsFromItsLogsHistoryWhicheverNodeIsAsked`.

**Cost.** An empty node's status shows no id. Its log still has the one that `init --cluster-id` needs.

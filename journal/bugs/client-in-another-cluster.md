# The client and the commands wrote into another cluster

**Found by** the clients tester, a model, in two ways. `import --to TUNNEL` printed success and filled a local cluster that had the remote one's loopback addresses. And when
a node of cluster B took over a dead standby's address, a client of A moved to B for good: of 800 acknowledged puts, A had 36.

**Cause.** Nothing named the cluster. The client believed any node that passed a health check, took its list of nodes, and a write carried no token.

**Fix.** `/v1/status` and `/v1/cluster` give `cluster_id`. A client keeps the id of the first answer, and sends it with everything as `Tessera-Cluster`. A node of another cluster
answers 421 `wrong_cluster` from the headers alone, on every route. That comes before the key is checked, or a stranger's 401 would pass for a final refusal. A node that has
not joined yet refuses too. Commands that make several requests, and the demo, keep to the cluster of their first. `connect` refuses addresses of two clusters, where it had joined whichever answered first.

The header alone was the first design, and is not enough while earlier releases run: they give no id and ignore the header. Their tokens hold the id, though. So the client learns it from
a token if it must, checks each answer's, takes a list of nodes only from a node that has shown the id, and sends writes to such nodes while there is one.

**What is left.** A stranger of an earlier release cannot refuse. If it takes over an address unnoticed, or no other node is left, it applies a write; the client does not believe it, and repeats the write
in its own cluster. A restore without `--clone` has the original's id, and is the same cluster to a client.

**Tests.** `OtherClusterTest` (a tunnel, with each side of either release; a replaced cluster; mixed addresses) failed before. `ClusterGateTest` tries every route.

**Cost.** One header on each request, one more request for each command, and a parse of each answer up to its token. `connect` asks every address, so a silent one delays it by 3 s. For up to half a second
writes take one more hop. A client must connect again after its cluster is replaced by a new one. Speed was not measured.

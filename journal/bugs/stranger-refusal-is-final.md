# The client took another program's refusal for its cluster's

**Found by** the model tester of the clients.

**How it showed.** The client reached a cluster through a tunnel, and the addresses that the cluster listed led to a local cluster with secrets. Every get was refused. While the tunnel was down for 3 s,
a `Writer` called 100 valid puts invalid, stored none, and closed without an error.

**Cause.** [The earlier fix](client-in-another-cluster.md) checked whose an answer was by its token or cluster id. A refusal has neither, so any 4xx was final. The refusal of plain HTTP comes before a node looks at `Tessera-Cluster`, and has the code `invalid_request`.

**Fix.** A refusal is final from an address that the program gave, or from one that has shown the cluster's id since it last failed. Any other is asked for its status, or for a token if it is of an earlier release, and is kept away from unless that shows the id.
So is one whose refusal has no code or asks for TLS, since a stranger may take over an address with no failure seen. The tester proposed only this last test. It would have missed a JSON service with a `code` of its own, and a stranger of an earlier release.

**Tests.** Six cases of `OtherClusterTest` failed before. Another shows that a true refusal is still sent once.

**Cost.** One more request, the first time that a node's first answer is a refusal.

# A new authority was locked out of an existing ZooKeeper

**Found by** the operator tester, a model.

**How it showed.** The cluster was stopped and started with new secrets, as the manual says, and the ensemble trusted both authorities. Every node logged `NOAUTH`, and none served.

**Cause.** The ACL names the subject of the authority's certificate, and each authority has a random one.

**Fix.** A node notes in its directory the subject under which it got in. If its authority has another, it has that sign a client's certificate with the noted subject, and with it sets the ACLs to the new subject, children first.
That needs no old key, which may be the one that leaked or was lost. It waits until no node is registered, so that one node with the wrong file cannot lock out a running cluster. A node that still has the old secrets sees no change, and stays out.

**Rejected.**

- One subject for every authority. ZooKeeper keys a PEM trust store by subject, so by its code it could not trust both at once. And a second cluster that was pointed at the ensemble by mistake would get in.
- A command that passes the ACL on. The documented procedure would still have failed for whoever missed it.

**Test.** `SecurityIT.aNewAuthorityTakesOverTheRecordOnAnExistingEnsemble` failed before. It also checks that the old subject is refused afterwards. The tester's script holds.

**Cost.** One small file, which earlier releases ignore, and a session with the ensemble at a node's first start.

**Left.** If no node has run this release under the old authority, or all have lost their directories, nothing is noted. Starting one node once with the old secrets mends that.
Turning secrets off, or changing the subject of a `--coordinator-identity`, takes ZooKeeper's own tools, as the manual says: nothing that the node then holds could prove its right.

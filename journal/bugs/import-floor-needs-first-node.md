# An import could set its floor only through the node that it was given

**Found by** the clients tester, a model. The node that `--to` named died during an import. Every row went in, but the floor did not, and a late put revived a deleted listing.

**Cause.** Rows went through the cluster's client, and the floor through a client of one node, with one try.

**Fix.** `Tessera.config()` and `Tessera.raiseVersionFloor` go from node to node as other calls do. Setting a floor is safe to repeat, so it needs no key.
A loop over `replicas()` in the command would have been a second copy of the client's retries. `export` and `search` ask no single node.

**Test.** `VersionFloorIT.anImportSetsTheFloorThoughTheNodeThatItWasGivenHasDied`, with one partition and two.

**Cost.** Two more public methods in the client.

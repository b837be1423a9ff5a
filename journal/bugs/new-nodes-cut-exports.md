# Nodes that joined could cut a running export

**Found by** a model that tested 0.4.0. Five nodes joined a partition of two, and an export ended with `lagging` though both old nodes had its snapshot.

**Cause.** An ask went to at most four nodes, and each repeat to the same four. A node that has just copied the index lacks older snapshots.

**Fix.** The limit is gone: an ask goes on until a node answers or all have been asked. Overload is no reason to keep it, since a second ask after `overloaded` has a budget of its own.

**Test.** `GathererTest.everyNodeOfAPartitionIsAskedUntilOneHasTheSnapshot` saw four of seven nodes asked without it. The script holds.

**Cost.** While a whole partition of over four nodes is silent, a read waits 400 ms more for each further node before it is refused. That lasts until `--max-lag`, after which reads are refused at once.

# The last release's `init --cluster-id` still lets empty nodes begin a history

**Found by** the tester of the operator's tools, a model, who ran the command of `7a438ea` for nodes of this release.

**Cause.** [The guard](bug-empty-history-after-lost-coordinators.md) is the record that the command writes. The earlier command writes that of a new cluster.

**Fix.** The changelog says to use only this release's `init`. An empty node cannot guard against the earlier one: the record is the same as that of a new cluster which that command has made, and those must start.

**Test.** None, since no code changed.

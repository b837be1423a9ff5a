# The last release's `init --cluster-id` still lets empty nodes begin a history

**Found by** the tester of the operator's tools, a model, who ran the command of `7a438ea` for nodes of this release. In one run the node with data followed the empty primary, and answered a `fresh` export with its own 100 listings.

**Cause.** [The guard](empty-history-after-lost-coordinators.md) is the record that the command writes, and the earlier command writes that of a new cluster. The empty nodes then claimed epoch 1 again.
A record's id is its epoch and position, so the survivor's last record, 1:3, seemed to be in their log.

**Fix.** An earlier `init` shows in the record's log format. Under it the first claim takes a random epoch between 10^9 and 9 × 10^9, so no id is used twice.
A node that has promised an epoch over a million below the record's, with no forced recovery in between, does not join. It keeps its data, which a copy would otherwise replace, and logs the way back.
A node whose epoch is far above was refused already. A cluster that this release's `init` made still begins with epoch 1.

**Tests.** `LostRecordTest.aSurvivorTakesNoPartInAHistoryThatAnEarlierInitLetEmptyNodesBegin` failed before. It also follows the logged steps, and gets the data back.
New clusters from each earlier release's `init`, begun by nodes of this one, took writes, a backup and takeovers by nodes of the earlier release.

**Cost.** Such a cluster has epochs of ten digits. If it loses its coordinators, it needs this release's `init`, as a restored one does.

**Open.** The empty history itself. The record is the same as that of a new cluster which the earlier command has made, so refusing it would stop every such cluster for the sake of a triple fault.
If the empty nodes run an earlier release too, they claim epoch 1, and a survivor may still take their log for its own (by reading). Comparing the primaries of one epoch would catch that only until their next takeover.
A mark of the history in the log has no place in the formats that such a cluster has.

## Ended in 0.4.0

Nodes older than 0.3.0 are no longer supported, so nothing needs a new cluster from their `init`. Whoever reads such a record [marks it as lost](../lost-record-evidence.md), and the random first epoch is deleted.
`LostRecordTest.norDoTheyAfterAnEarlierReleasesInit` and `LostRecordIT` require the empty nodes to wait.

# A stale node of an earlier release wrote a lost record again

**Fixed** by refusing peers older than 0.3.0, with [the rule for lost records](../lost-record-evidence.md). [The first half of the bug](stale-node-after-lost-record.md) says how it showed.

An old node's code cannot be changed, so the fix is that it is never evidence and never followed.
`LostRecordIT.aStaleNodeOfAnEarlierReleaseIsNotFollowed` starts a stale 0.2.0 node beside two empty ones. It then upgrades that node too, since a record which it had left behind would let it take over.

**Refusing the peer was not enough.** The test passed at first, but its logs showed that the old node had rewritten the record all the same. The cluster had waited only by luck: that node did not know its last `GROUP` record to be committed.
With one more write it does. So a node now also marks a record as lost if this release's `init` made it, no primary of this release listed its group, and the node's own log is older than 0.3.0.

**Limit.** That needs the upgraded node to read the record before an empty node claims under it, and it cannot tell if an earlier release's `init` was used. Upgrade old nodes before starting them.

# A stale node of an earlier release wrote a lost record again

**Fixed** by refusing peers older than 0.3.0, with [the rule for lost records](lost-record-evidence.md). [The first half of the bug](bug-stale-node-after-lost-record.md) says how it showed.

An old node's code cannot be changed, so the fix is that it is never evidence and never followed.
`LostRecordIT.aStaleNodeOfAnEarlierReleaseIsNotFollowed` starts a stale 0.2.0 node beside two empty ones. It then upgrades that node too, since a record which it had left behind would let it take over.

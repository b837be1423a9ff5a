# lost-block-forgets-proposal

**Found by** a model, working as a tester of [an earlier fix](unlogged-standby-second-history.md).

**How it showed.** As that bug did, if the first 4 KiB of the old primary's `identity` also read as zeros. The old group wrote a lost record again, and went on without an acknowledged write.

**Cause.** Both copies of the proposed revision lay in the first block. The second block gave the node its disk id back, so it passed for a member that had forgotten nothing. A partition's promise to take no rounds from earlier primaries lay the same way.

**Fix.** Each has one copy in either block, and a start mends the other. Both blocks exist already, so a write still needs no room. No release has had the old offsets.

**Test.** `IdentityFileTest.itsCountersOutlastTheLossOfEachBlockInTurn` read 0 in place of 9 without the fix.

**Cost.** None.

**What is left.** The count of losses, the newest log file, the ancestor and the fallback lie in the first block alone, where releases have put them. What their loss can do was not tried.

# A read with `at` made a session forget a lost write

**Found by** a model tester of recent fixes. After a restore, a session read `at` a new snapshot, and its next read lacked its write with no `write_lost`.

**Cause.** The [fix for going back in time](session-goes-back.md) let an answer replace the mark although its read had not carried the mark.

**Fix.** Before such an answer raises the mark, the session reads once with the old one.

**Test.** `ReadsTest.aReadThatChoosesItsSnapshotDoesNotHideALostWrite`.

**Cost.** One more request, when such a read is ahead of the session.

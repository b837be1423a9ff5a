# A dead node held up all writes by filter

**Partly fixed: the wait is now 4 s at most for each dead node, and was 4 s for each of its batches.**

**Found by** a tester of the fixes, a model. [Asking whether a client still waits](bug-queued-filter-write-runs-late.md) had caused it, and it was never released.

**How it showed.** Forty clients sent `patch_where` through a standby, which was killed. A `delete_where` of one listing at the primary then took 151 s.

**Cause.** The queue of such batches waits while the first one's sender is asked, and a question to a dead node takes 4 s to expire.

**Fix.** One unanswered question drops all that its sender had queued by then. They get `unavailable`, and none was logged.

**Tests.** `LateBulkTest.theQueueWaitsOnceForANodeThatHasDiedAndNotOnceForEachOfItsBatches` failed before. With 80 clients the tester's script got no answer in 30 s, and now gets one in 2.9 s.

**Left to try.** Let other senders' batches pass one that is being asked about. The script, with a limit of 2 s, is the known issue's test.

**Cost.** A living node that loses one question has its other queued batches refused too.

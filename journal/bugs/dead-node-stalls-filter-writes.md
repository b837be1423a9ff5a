# A dead node held up all writes by filter

**Found by** a tester of the fixes, a model. [Asking whether a client still waits](queued-filter-write-runs-late.md) had caused it, and it was never released.

**How it showed.** Forty clients sent `patch_where` through a standby, which was killed. A `delete_where` of one listing at the primary then took 151 s.

**Cause.** The queue of such batches waits while the first one's sender is asked, and a question to a dead node takes 4 s to expire.

**Fix, in two steps.** First, one unanswered question drops all that its sender had queued by then. They get `unavailable`, and none was logged. That left 4 s for each dead node.

Then the queue was made to wait only 250 ms for an answer, after which other senders' batches pass. An answer that comes during such a flush is not used: ordinary writes get the next turn, and one of
them could be newer than the client's leaving. The sender is asked again, and the queue then waits twice as long as its last answer took, so a far node is not shut out.
Asking all senders at once was rejected for the same reason: every answer but the first would be old by its turn.

**Tests.** `LateBulkTest.theBatchesOfANodeThatHasDiedLetOthersPass` took 4.009 s before the second step, against its limit of 1 s. `aSenderThatAnswersSlowlyIsNotShutOutByOthers` guards the other side.

**Cost.** A living node that loses one question has its other queued batches refused too.

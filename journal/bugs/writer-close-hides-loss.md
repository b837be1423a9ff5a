# `Writer.close()` returned after operations were dropped

**Found by** the clients tester, a model. Two pool threads called `put` through an outage longer than the write timeout. One met the failure, and the owner's
`close()` then returned: 20,001 listings had been accepted, and none was stored.

**Cause.** A writer threw each failure once, to whichever thread came first. `flush` also looked at whether the writer had stopped, and `close` did not.

**Fix.** `close` throws whenever the writer has stopped. The failure itself is thrown once and afterwards as a cause, since try-with-resources cannot add an
exception to itself. The same mistake hid an invalid operation: one thread's `flush` took the refusal, and the thread that had added it heard nothing. That thread
hears of it too ([at the second attempt](flush-refuses-for-ever.md)).

**Tests.** `WriterTest.closeThrowsAFailureThatAnotherThreadMetFirst` and `anInvalidOperationIsNotHiddenByAnotherThreadsFlush`. `nothingOvertakesABatchWhoseOutcomeIsUnknown`
had asserted the bug, by closing a stopped writer quietly, and expects the exception.

**Cost.** A program that closed a stopped writer quietly gets an exception. Speed was not measured.

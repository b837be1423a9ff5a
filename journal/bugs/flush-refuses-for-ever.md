# After one invalid operation, every new thread's `flush` threw

**Found by** a model tester of recent fixes. With a thread for each request, 50 of 50 valid requests got `RefusedException`, and all were stored.

**Cause.** The [first fix of `close`](writer-close-hides-loss.md) threw a refusal once to every thread. I had thought a late report harmless, but the exception means "not applied", and a caller that sends again adds twice.

**Fix.** `Rejections` throws it to the thread that added the operation, to the next flush, and to a closing thread that has heard of none.

**Test.** `WriterTest.anInvalidOperationIsNotThrownToEveryLaterThread`.

**Cost.** One flush may still be told of another thread's operation, as it always could; the message names the listing. `submit` gives each operation's own outcome.

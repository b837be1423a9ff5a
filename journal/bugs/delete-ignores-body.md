# A single delete ignored its body

**Found by** the second tester of clients, a model.

**How it showed.** `DELETE /v1/listings/a1` with the body `{"version": 2}`, an `if`, or another id got 200 and deleted the listing.

**Cause.** `Operations.batchOfOne` put `{}` in place of a delete's body.

**Fix.** A body that is not blank is read as a put's is. So it may hold only the same id, and anything else gets 400.

**Test.** `OperationsTest.singleDeleteRefusesABodyThatItWouldNotHonour`. `singleDeleteIgnoresItsBody` asserted the bug with the body `junk`. It is `singleDeleteNeedsNoBody`, with a blank one.

**Cost.** A program that sends other bodies with its deletes gets 400.

# Eight searches with 1,000 facets made a shopper wait for 5.7 s

**Found by** the model that tested the fix of [`phrases-stall-shoppers`](phrases-stall-shoppers.md).

**Cause.** A search leaves the event loop once it has run for 10 ms, but one batch of listings was counted for every facet with no look at the clock.

**Fix.** It looks before each facet.

**Test.** `IsolationTest.aSearchCanBeCancelledAtEachFacet`.

**Cost.** One check for each facet and batch, which was not timed.

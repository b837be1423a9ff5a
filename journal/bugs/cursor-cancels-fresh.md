# In a list of searches, one query's cursor cancelled another's `fresh()`

**Found by** a model tester, by reading.

**Cause.** The client moves `fresh` to the request. A node ignores it beside a cursor, since a request is repeated whole for its next page. So a query that asked to be fresh was answered from the cursor's old snapshot.

**Fix.** `Searches.joined` throws if a fresh query without a cursor stands beside one whose cursor or `at` names the snapshot. Over HTTP `fresh` is the request's, not one search's, and keeps its meaning.

**Test.** `SearchesTest.oneQuerysCursorDoesNotCancelAnothersFreshness` failed before.

**Cost.** A program that pages one query beside a fresh one must drop that `fresh()`, use `newest()`, or make two calls.

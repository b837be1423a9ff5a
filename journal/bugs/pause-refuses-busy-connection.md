# After one pause, a pipelining client's writes were refused for good

**Found by** a clients tester, a model. A client kept eight puts in flight. After a pause of 1.2 s none of 8,655 was saved. It was caused by [the fix for late requests](late-request-applied.md).

**Cause.** A connection forgot a pause only if it was idle at the moment of a periodic look, and a busy one never is.

**Fix.** That look is also taken whenever a change is confirmed, which serves a connection that sends one request after another. A pipeline forgets a pause a second after its end.
Counting pauses was needed for pipelines only while [their client's leaving could not be seen](late-pipelined-write.md). It remains for proxies, which do not pipeline.

The tester proposed closing the connection. That would leave every request behind the first without an answer.

**Test.** `WaitingClientTest.aPipelineThatNeverRunsEmptyOutlivesAPause` failed before. The tester's script holds.

**Cost.** A pipeline's writes are still refused for a second after a pause.

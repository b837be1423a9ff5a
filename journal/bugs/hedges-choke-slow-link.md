# On a slow link the client sent each request to every node

**Found by** the second clients tester, a model. Through 2 Mbit/s to five nodes, an import of 8 MB failed after sending 19 MB, and a page of 2 MB timed out. One connection carried each with ease.

**Cause.** A node counted as silent until a whole answer had come, so a try was added every 100 ms, or 2 s for a write, and all shared the link. An import also began with 16 batches at once, each then so slow that its node closed it.

**Fix.** A read whose answer is arriving runs alone, until that stalls. The sending of a body cannot be watched, since the socket's buffer swallows it; so when a large batch is slow the client asks whether its node is ready, and gives one that is the
patience of a busy node. A `Writer` starts with one batch in flight, adds one for each that takes under 2 s, and halves them after one that takes over 4 s.

Closing the oldest try to start a new one was rejected: on a slow link none would ever finish.

**Tests.** `LinksTest.anAnswerThatIsArrivingIsNotAskedOfEveryNode` and `aLargeBatchIsNotSentToEveryNodeWhileItsNodeIsAlive`; `WriterTest.aSecondBatchWaitsUntilTheLinkHasShownThatItIsQuick`.

**Cost.** A node that is paused in the middle of an answer is passed over after 1 s, and one that is paused over half a second into a large batch after 20 s. A writer reaches 16 batches in flight after four round trips. Not measured.

# A batch that took over 2 s to send was never written

**Found by** two models, a tester of the clients and a reviewer.

**How it showed.** 8 MB over 10 Mbit/s got `OutcomeUnknownError` after 60 s in Python. JavaScript needed 21 s, where one upload takes 7.

**Cause.** The patience of 2 s covered the whole body, and Python did not know that failure for a timeout. A first write also sent its whole body just to learn the node's clock.

**Fix.** A body of 64 kB or more gets 2 s for each 256 kB, as long as its node answers a ping every 2 s. The clock is read first. A balancer answers pings whatever its node does, so there the first try's silence is bounded by half of the timeout.

**Not taken.** Sending in pieces alone, as both finders proposed: sockets and proxies buffer megabytes, so the silence after the last piece is as long as the upload. Time for the size alone: a paused primary would hold 8 MB for the whole minute.

**Test.** `ClientWritesIT.aSlowUploadIsSentOnceAndFinishes` failed for both clients, and `aLargeBatchLeavesANodeThatHasFallenSilent` guards the other side. The tester's batch now takes 7.3 s.

**Cost.** A thread for each large request in Python. Behind a balancer, a paused node holds a batch of 1 MB for 10 s, where it was 2. There a JavaScript upload must take under half of the timeout, since `fetch` shows no progress.

# A batch that took over 10 s to reach the primary never committed

**Found by** the core tester, a model, as a lead from reading `Writes`. A simulator scenario and real processes then showed it.

**How it showed.** A batch of 16 MiB was sent to a node whose link to the primary carried 1 MB/s. Each try got `outcome_unknown` after 10 s, and was dropped when it arrived.

**Cause.** The node's 10 s of patience ran from when it queued the batch. By the time that the primary asked whether the client still waited, the node had given up and said no.
Small batches behind the large one went the same way.

**Fix.** The 10 s do not run while a batch is crossing. Only the receiver knows that, since the kernel and any proxy hold megabytes. So its sign of life, which comes every 250 ms anyway,
says whether a frame is in the middle of arriving. A patience in proportion to the batch's size was rejected: at the slowest rate that the log allows, a lost batch of 32 MiB would be awaited for 17 minutes.

**Test.** The first two of `LargeBatchTest`, with `InboundTest` and `PeerNetworkTest` for the sign. On real processes, with the link shaped by `tc`, the batch was saved in 24 s.
A first run got no answer in 90 s and was saved by its repeat. Its queue was smaller than the packets of loopback, which probably made the link far slower.

**Cost.** A batch that is lost, or that the primary cannot commit, gets `outcome_unknown` later by the share of the time that the link is busy with others, and after 20 minutes at the latest.
A change of primary still ends the wait at once. No format rises, since earlier releases ignore the byte's value; with one of them as primary the limit is still 10 s.

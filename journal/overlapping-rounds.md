# Should rounds overlap?

**Problem.** On separate virtual machines, twenty partitions missed the target of 100 ms for an acknowledgement. Their hosts took up to half of the busy time, and a bare round trip had a p99 of 10 to 28 ms.
One round is open at a time, so a batch waits for the rest of one and then for its own.

At 100 updates a second hardly any batch waits for another's round. So those runs show the most that overlapping could gain. Each figure is from one run.

| acknowledged, p50 / p99 ms | 100 updates a second | 60,000 |
| --- | --- | --- |
| 300 searches a second | 44 / 127 | 120 / 233 |
| 9,000 | 89 / 264 | 202 / 461, of those that were taken |

| option | gain | cost |
| --- | --- | --- |
| Several rounds open | At most 45% of the p99, which still misses the target | Several pending `PREPARE`s in the log, checkpoints and recovery. Judging on changes that may be undone. No moment left for logging a merge. At 50 rounds a second, some four times the packets. |
| Propose once the last round is logged, before it commits | By estimate 5 to 10% | A builder must judge on a round that may be lost. |
| **Send the next round's lines while the last commits** | By estimate a tenth: encoding, sending and parsing leave the round | One more message to each builder. No rule changes, since [lines that are sent ahead](partition-rounds.md#sending-lines-ahead) only fill a cache. |

Only the last was built, in `a5587f3f`, so there is no new model. The first remains the way to a large gain where rounds are slow.

That commit also makes one job of a small flush's look-ups and verdicts, which saves two of some two dozen hand-offs between threads. And messages that are queued together share a system call.
**None of the three has been timed.** Four crowded cores cannot show a few milliseconds in a round of twenty partitions.

## Where the time goes

We could not say, so `SlowSteps` now logs the mean and the slowest round, vote and sync by their stages, and which partition voted last.
With 400M listings in 24 partitions, under updates and searches, a round's mean was 66 to 98 ms, all but 2 or 3 of it in waiting for votes. Twelve builders' own means were 15 to 42 ms, of which parsing, judging and building took 5 to 12.
The rest was their commits, and a round waits for the slowest. So the estimate of a tenth above is probably too high, and the next thing to try is a second standby, of which a commit needs only the quicker.

One suspect lies outside the round. A write that follows 150 ms of silence on its connection [waits one and a half round trips](feeds-front-door.md#the-wait-after-a-silence), and waiting for our own answer counts as silence.
So once answers take 150 ms, nearly every write waits. Counting from the last answer would be sound unless the client sends requests ahead, which the server cannot see if they were lost. It stays.

## Two slow spells in the fault run of 400M

**A paused builder stopped its partition's writes for 3.85 s**, against a target of 3.

| s | on what |
| --- | --- |
| 1.81 | Noticing the silence, and the poll before a claim |
| 0.60 | The claim, the fence and the new group |
| about 0.5 | Until a round with its lines opened. We did not find how this divides between learning of the builder and asking the held batches' clients. |
| 0.96 | That round. The new builder's first vote took 777 ms: 200 to parse, 191 to judge and 297 to build. Its votes then averaged 22. |

That vote had three seconds of writes, and ran code that the node had only rehearsed. Its host took 1% of its time, so the delay is ours, and probably the compiler's.
After a later takeover, ten new builders' slowest votes were 60 to 374 ms. We do not know why this one was slower, and it is not mended.

**After a row had been cut off, acknowledgements stayed at 190 to 350 ms for seven minutes**, against 105 to 130. That was the hosts.
Partition 11's builder moved from a machine that lost 0 to 1% of its time to one that lost 51 to 63%, and it voted last in most of the slowest rounds.
In the same minute the primary's machine went from losing 13% to over 50%, and its bare handshake from 1.3 ms to between 4 and 9.
Our part is that a builder which is slow but alive keeps its role, though its first machine was back within 35 s. Handing over by the votes' times was not built.

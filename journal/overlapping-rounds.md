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

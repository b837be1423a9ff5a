# A follower at 4M listings, 70 ms away

**The problem.** [The first check](../checking-the-followers.md) had at most 20,000 listings. The targets are a lag under 2 s at p99 under 60,000 updates a second, writes that wait under 5 s in a promotion, and under 5% off the source's rates.

**How.** `experiments/follower-check/at_size.py`, with a replica beside each leader, and a proxy in Python that adds 70 ms to each round trip. `tessera-bench run` drove the source and checked its answers. It sent nothing to a follower directly.
Both clusters, their coordinators, the proxy and the driver shared **six cores** of a machine with a load of 80 to 250. Each figure is one run, by the model that made the changes below.

Ordinary listings took 30 GB for the four nodes, and 22 were to be had. So the runs used `--variant short`, or `tiny` with partitions, and `--pin-lease 5s`. Lag was timed from outside, by when each side first showed a seq.

## The runs

No checked answer was wrong, and every acknowledged write that was read back was there. The run that lost its region was not checked so.

| step | updates a second | lag in ms: p50, p99 | longest wait of writes | build |
| --- | --- | --- | --- | --- |
| A switch and its return | 39,900 | 98, 2,866 | 1.0 and 0.4 s | Before the last change |
| The same | 56,600 | 172, 5,958 | The promotion waited 29 s for the follower, while writes went on | Before the last change |
| The same | 56,200 | 162, 6,273 | 2.3 and 0.7 s | Final |
| The region is lost | 60,000 asked for | 82, 528, over 20 s with no large merge | Forced in 7.7 s | Before the last change |
| 1 to 4 partitions, 5 searches a second | 10,100 | 323, 885 | 3.3 s, none refused | Final |
| 4 to 2, 5 searches a second | 10,100 | 147, 440 | 2.7 s, none refused | Final |
| 1 to 4, 100 searches a second | 20,000 asked for | 570, 2,154 | **27 s** | Final |
| 4 to 2, 100 searches a second | 10,000 asked for | 715, 1,371 | **17 s** | Final |

- **The lag misses its target.** Between large merges it is a few hundred milliseconds. A large one stalls the follower, which then refuses reads.
- **The last two rows had no processor to spare.** Searches of `tiny` listings are dear, and writes there stalled for up to 12 s with no promotion at all. From the fence to the heir's opening took 1.4 and 1.3 s. With fewer searches the long waits were gone. That points to the cores, and does not rule out a cause in the relaying of reads.
- **An heir's first writes are slow,** since it has never run that code. In the move to 4, the roles changed in 0.5 s of the 3.3.
- **The lost region came back** at its old addresses. It refused the first write that it answered, and named the same last seq as the promotion had.
- **The source's loss of rate was not measured,** since the follower took the same cores. Its primary and replica used 1.97 and 0.63 cores alone at 60,500 updates a second. With a follower they used 1.92 and 0.63, and 2.09 and 0.73, at about 56,400. At 40,000 it was 1.71 and 0.63 alone, and 1.51 and 0.55 followed. The noise is far above 5%.

## What size found

The first two are [a bug of their own](../bugs/lagging-follower-pins-its-source.md): a follower that was behind pinned all since, and took merges whole.

**Waiting for a delta's inputs made catching up serial.** With that fix alone a new follower never caught up in 130 s at 40,000 updates a second. Each of some seven merges a second waited for the commit of the last, and was then made, synced and copied to the standby.
A sampler of what the queue's first record waited for showed small and middling merges in most of the time.

| change | what it gave |
| --- | --- |
| Take small merges whole when six files are lacking, fetch 12 at once, and 48 chunks of the awaited one | It caught up at 1.7 times the source's pace, and stayed 3 to 5 s behind while it warmed up. Small merges cross at four times the bytes. Dropped. |
| Make a delta from fetched files and from records still in the queue, so that nothing waits for the log | With the same 12 and 48, a warm follower's queue was empty half the time at 40,000. Each byte crosses once. Kept. |
| Those 12 and 48 | Not measured alone. A file of 1.3 GB came at 95 MB/s, which 16 chunks allow too, so the window was not the limit here. Dropped. |
| The last change: a follower's nodes copy merges flat out, and its log waits for no replica's copy | Before it, two large merges took 14 and 7 s to cross, and then 8 and 15 s to reach the standby. The longest refusal of reads under load was 30 s before and 3 s after, but the merges differed, so the gain is not shown. The simulator shows that one slow replica had stopped the whole follower. |

## What remains

The source offers a merge's file once the node that the follower pulls from has it, and logs the merge at about the same time. The file must then cross, and be copied to the follower's standby, one after the other.

| option, weighed on paper | why not yet |
| --- | --- |
| The source gives a follower that keeps up a replica's grace, for large merges only | It should remove the stall, but a follower must never delay a merge. Not built. |
| Pass a file's chunks on as they arrive, at the source's standby and the follower's leader | The three copies would overlap, and the stall be a fraction. A node now serves only files that it has verified whole. |

# An independent check of follower clusters

**The problem.** Only their authors had tested [followers](followers.md). A model that wrote none of it checked commit `4316efa0` on the unchanged programs, with clients and a checker of its own in `experiments/follower-check`.
It had under half an hour on a machine with a load of 55 to 170. So the runs are small: at most 20,000 listings, and at most about 2,500 updates a second. They say nothing of 4M listings, the peak rate, the 2 s of lag or the source's 5%.

## The runs

Every run had a proxy that adds 70 ms to each round trip between the clusters. Clients chose any node of either, and were writing while the follower made its first copy.
Five errors were planted in a record, and the checker caught each: a torn batch, a gap in the feed, a stale `fresh` read, a write applied twice and a repeat with another answer.

| run | partitions | longest pause of writes | violations |
| --- | --- | --- | --- |
| A move, and then the old cluster is killed | 1 to 4, 4 to 2, 1 to 2* | 0.9, 3.4, 0.7 s | 0 |
| Two or three switches, each with a primary killed 0.15 to 0.35 s after the command | 1, 2, 1* | 1.2, 7.6, 1.8 s | 0 |
| Five switches, each with the link cut for 4 s, 0.1 to 0.38 s after the command | 1*, 2* | 4.4, 4.5 s | 0 |
| The source is lost, the follower is forced, and the source returns | 1 to 2, 2 to 2, 1 to 1*, 2 to 1* | Promoted 8 to 13 s after the loss | 0 |

Runs with a star also had writes without keys, and writes that race the settling of their keys.
By the logs, kills and cuts fell before the fence, between it and the release, and between the release and the take.
The disasters lost 0, 7, 1 and 5 of the writers' acknowledged batches. The first lost none because the proxy delivered what it held, so the later ones kill it 0.3 s before the source.

## The promises

| the issue or the manual promises | verdict |
| --- | --- |
| Each read of either cluster is one prefix of whole batches, and honours tokens, `fresh` and the lag limit | Kept |
| A write that is passed on is applied once, and a refused one never | Kept |
| A planned promotion loses nothing. Keys, settled keys, tokens and the feed's positions stay good, in another layout too. | Kept |
| If a side fails part-way, one takes writes, and the command finishes when repeated | Kept |
| Reads go on | Kept, but for takeovers, nodes that were starting, and reads that waited for writes beyond a cut link |
| Writes wait under 5 s | Kept without a fault. The 7.6 s held a takeover and then a promotion, at the lowest priority under a load of 170. |
| The old cluster of another layout passes requests on | Kept |
| A forced promotion takes under a minute, tears nothing, and loses just the writes after the seq that it names. Seq jumps, and just their tokens get `write_lost`. | Kept |
| `settle` vouches for no try that an old region may have taken | Kept with one follower. **Broken with two.** |
| An old region that returns is deposed, and then refuses reads and writes | Kept at its old addresses, where it took no write at all. **Not at new ones.** |
| Versions, remembered refusals other than settled keys, the Kafka sink, TLS, metrics, pins, catching up after a long cut, exporting a deposed cluster | Not checked |

## What is open

**`second-follower-forks`.** Nothing refuses a second follower, since [the source keeps no record of them](the-followers-link.md). Once the first is promoted, the second hears no vouch, and its operator sees a lost source.
Forcing it deposes the only cluster that it knows, the old source, which by then merely follows. The command says "The old source takes no more writes", while both followers take writes for good. The second's `settle` said `never_applied` of a batch that the first had acknowledged.
It showed in two runs of two, and not in the control. The cause is that `Deposer` answers `Deposed` for its own cluster, and the winner takes that to mean the whole history.

It has [since been mended](bugs/second-follower-forks.md), but was not then. The old source could pass the word on to its heir, but two followers that are both forced would still not know of each other, by the code. A mend for both needs the source to log its followers, or refuse a second, and the simulator has no third cluster to prove that with. The manual now says to stop other followers first.

**`moved-region-is-never-deposed`** was the author's own lead. With new ports for all its nodes, the old region took writes 15 s after its return, and nothing will ever tell it. With the old ports it refused them. The same record of followers would let it ask, as it [now does](bugs/moved-region-is-never-deposed.md).

## The other leads

- **An import of 17.8 s through the old cluster** did not come again. Just after a move from 1 to 2, one listing took 1.8 s. That is one run.
- **`unavailable` in a soak.** No write got it in the three moves, which had no fault. Elsewhere it came with kills and cuts. All that were traced, in two runs, had been held for 1 s, or on a follower for 4 s, without a primary. That fits the author's guess of a starved primary, and does not prove it.

## Two changed tests

Both are as strict as before.

- `aClusterGrowsToTwoPartitionsUnderWrites` is gone, but the case "1, 2" of `aClusterMovesToAnotherLayoutWhileItServes` has each of its steps and assertions. That also requires the export to end, and goes on without the old cluster.
- The manual's test had required `--accept-data-loss` to be refused, as it was not built. It now requires that of `--source-is-gone` alone, and then runs the forced promotion and checks what it says. The command refuses that by itself, so no test reaches the server's own refusal.

# Reads while a builder cannot commit

**The problem.** With two rows, one lost node leaves its partition unable to commit a `PUBLISH`. Every round needs one from every partition, even from those that it has no lines for.
So after one more write anywhere, the primary vouched for a seq that nobody could read, and at `--max-lag` all reads stopped. Of the first 19 cases of `TwoRowsTest`, the 12 that lose a builder or its standby failed.

**A wrong guess.** A lone or sealed primary was suspected too. Its 7 cases passed unchanged: it already delivers its rounds, and vouches only for what it has committed.

## Options

Only the last was built. The others were given up by reasoning.

| option | |
| --- | --- |
| Stop all writes as soon as a builder lacks its standby | Too late. Rounds are acknowledged before anyone knows, and one is enough. |
| Let a partition's last snapshot stand for later rounds that have no lines for it | It leaves out the round in flight, whose lines are prepared and acknowledged. In the simulator 45 of 157 early states had such a round behind them. |
| Commit a `PUBLISH` on one disk | Its content is decided, but not its position or epoch, nor the merges before it. A successor's log would differ, and a node would have to drop a committed record. |
| Seal the builder, and move the seal with each `PUBLISH` | Safe, and other partitions could take writes for ever. But the standby's log is then no evidence, though it has every acknowledged `PREPARE`. A standby's reboot and a builder's dead disk, which the cluster survives now, would need a backup. It also writes to the coordinators for each round. |
| Let readers have the builder's staged states | Those hold uncommitted merges, whose files go when the log is cut. And the end of an epoch undoes staged deletes in journals that readers share, so a deleted listing would come back in the middle of a search. |
| **Show the rounds early, and commit nothing** | Chosen. No rule of commit, takeover or trimming changes, and no format or message. |

## Why it is safe

The listings at a seq follow from a committed `PREPARE` and the primary's committed rounds. The primary trims a round only once its `PUBLISH` is committed, so any later builder is given the same rounds, and reaches the same listings.

When a builder has had a round logged for 250 ms and committed none, it applies its staged `PUBLISH` records, and no others, to its committed state (`ManifestLog.publishEarly`).

- Only the first can have lines, since a builder that cannot commit cannot vote. So an early state needs only the files of the committed one. It has that state's position, keeps it leased, and is revoked with it.
- That round's deletes and patches are never undone once they are shown. No merge may be logged under a `PREPARE`, so in any log its `PUBLISH` is the next record to change the index. Replay then takes the index that is there.
- The lag limit is that of the last early state. Otherwise a builder would count as fresh past a lowered limit that it could not commit.
- Checkpoints, images, backups and reclaiming still see only committed states.

## What remains

- Writes to other partitions still stop once this one trails by `--max-lag`. That window is also what bounds the early states.
- A backup waits for the standby, since it needs a committed round.
- Only the builder shows rounds early. Other nodes of a stalled partition refuse their own clients, and the builder takes all the partition's asks.
- A lone builder that restarts has no evidence, as with one partition, and reads stop until the other node is back.
- A lone primary reads the coordinators' record only every 200 ms. On real processes `fresh` reads then took 0.2 s on it, mostly 0.4 s on builders and up to 0.9 s on a standby, against under 0.1 s before.
  With the default `wait_ms` of 250, three of five got `too_stale`. This was the known issue `lone-primary-slows-fresh`.

## Why `fresh` reads are slow with a lone primary

Three rules meet, and each is harmless while an answer takes a few milliseconds.

1. `RecordConfirmations` answers the primary's questions only once in 200 ms.
2. On each node, `LatestTokenQueries` has one question out. A caller who comes meanwhile waits for that one to end, and then for the next.
3. A node repeats its question every 75 ms, and the node above takes each repeat for a new caller.

So as a node answers a question, it starts another for that question's repeats, which nobody needs any more. The next real one comes just after, and waits for both.
That doubles the time at each hop: 200 ms on the primary, 400 ms on a builder, and 800 ms on its standby.

This was read from the code, and predicts that the doubling goes once the repeats have drained. It does. These are medians and ranges in ms, of 11 reads each by one client with a long `wait_ms`,
on two partitions and two rows, on four crowded cores:

| asked | one read after another | 1.5 to 1.8 s between reads |
| --- | --- | --- |
| The primary | 201 (198 to 206) | 151 (48 to 202) |
| A builder | 403 (397 to 411) | 112 (30 to 184) |
| A builder's standby | 809 (804 to 835) | 112 (34 to 218) |

Before the loss, the medians were 23 to 29 ms. The known issue's case got `too_stale` for 39 of 50 reads, and for none with `--control`.

**A wrong guess** was that it takes partitions. The first two rules are enough once reads overlap: four clients of the lone primary of one partition got `too_stale` for 33 of 40 reads.

Ignoring repeats would help only a single client, since other clients' questions hold a caller up in the same way.
Letting a node have several questions out, each with its own callers, should bring every node to one wait of about 200 ms. That is still close to the default `wait_ms`, so the primary should also read the record sooner when a client waits.
Each such read now opens a session on every coordinator.

**The mend** is both. A node with new callers asks again after 20 ms, whatever is out, and an answer serves all who came before its question. While any caller waits, the primary reads the record as often as every 20 ms, one read at a time.

## What checks it

`TwoRowsTest` has 21 cases, and five weakenings fail in them. None is aimed at `ManifestLog.hasAllFor`, which guards a deposed builder, and is only reasoned.
Seeds 0 to 549 of `bin/tessera-sim partitions` passed.

On `cluster up --partitions 3 --replicas 1`, on crowded cores and under ten writers, one partition's builder and another's standby were killed, and 20 s later the primary. All 605 searches in those 35 s were answered.
The lone builder's disk was then emptied, and all nodes were started. A `fresh` export from each had all 229 acknowledged listings once, and no part of a batch.

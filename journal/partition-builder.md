# A partition's side of a write

With several partitions, a batch must apply in all of them or in none, whoever dies. This is how a partition's builder holds a write until the primary has decided it.

## Prepare, and do not redo

The first design had builders vote from memory, the primary log the lines, and a new builder build them again. A model of it showed that an acknowledgement then promises
that any later builder can build the same thing, whatever heap, disk or release it has. A round that cannot be built stops every write for good.
So a builder commits the finished record as a `PREPARE` before it votes, and a small `PUBLISH` applies it. The log stays physical, and takeover is unchanged.

## Where does a pending commit live?

| option | |
| --- | --- |
| The decoded `COMMIT` in the manifest | The obvious one, and the first plan. But every state is kept while a reader may pin it, and half of a partition's states have a pending commit. Their patches would stay on the heap for up to 5 minutes: by estimate 900 MB at 30,000 patches a second of 100 bytes. |
| Publish no snapshot for such states | Reclaiming, checkpoints and images all take the newest snapshot to be the committed state, and a `PREPARE` can stay pending for as long as the primary is down. |
| The record's position, read again at `PUBLISH` | An image has no log, and a checkpoint lets the log go. |
| **The encoded `COMMIT` as one more part** | Chosen. Checkpoints, images, the scrub, repair and file retention go by `Manifest.parts()`, and so carry it with almost no new code. It is decoded once, as before. |

A prepared segment is opened only when it is published, so an attempt that is given up never takes index memory.

## Verdicts are not logged

The design had the `PREPARE` hold its verdicts, so that a successor could repeat the vote. That would ship every `missing` id to every replica to save one pass after a takeover.
A successor that is asked about its predecessor's attempt answers "not prepared", and the primary makes another. Receipts still come only from the builder whose `PREPARE` it is.

## Merges

A `PREPARE` names positions, so no merge may be logged under it. Under load the next proposal arrives with the last round, and a merge that waited for a quiet moment would never get one.
So ready merges are logged in the same task as each `PUBLISH`. `PartitionWriterTest` runs 200 such rounds, and never has 16 segments.

## Tokens

A group's own epochs number its records, and the primaries' epochs number its seqs, so `EpochHistory` has both lists. A partition that has no round yet must not judge a token by its
own epoch: after two failovers of its builder it would call the first write lost.

## The version floor

Only builders see versions, so each reports the floor that it wants, and the primary raises it by a round. At first it took the highest. Any one builder's wrong clock, or a report from before
`--keep-deletes` was raised, then made every partition forget its deletes early. Now the primary's clock and limits must agree.

## Changing the schema without a vote

Every partition must switch at one seq, and one that cannot has no way to refuse a committed round. The first plan pinned each partition with an empty `PREPARE`, which needs every builder up at once and another kind of proposal.
It is simpler to make readiness permanent, and let builders report it with their progress. Two things could undo it:

- A change is cancelled and asked for again. The old editions make the partition ready at once, while a rewrite that drops them is still running. One primary switches before that rewrite is logged. A builder would log it after its report,
  and then fail at the switch with "is not indexed for the next schema", as a test showed. Such a merge is now outdated.
- A report may be about an earlier next schema. It counts only if no round after it has set a configuration.

On nine processes with 1M listings in two partitions, a field was added under conditional transfers of stock, with a builder killed 5 s in. It took 44 s. All 5,012 writes got a verdict at their first try, and all 50 stocks were right.

## What it costs

Single runs of 1M `market` listings, with all nodes on 4 cores of a busy 32-core machine, and two nodes in each group. The JVMs were still compiling, which took a third of their CPU in a profile. So these show nothing about separate machines.

| | one partition, 2 processes | two partitions, 6 processes |
| --- | --- | --- |
| One write at a time, p50 and p99 | 5.5 and 11.6 ms | 9.5 and 25.2 ms |
| 15,000 updates a second in batches of 50, the first 200,000 | 34 and 169 ms | 6.2 and 9.9 s; the cores were full |
| The next 200,000 | 29 and 149 ms | 33 and 143 ms |
| Loading the last 600,000 | 8.6 s | 16.3 s; 14.2 s in a profiled run |

In that profile a builder spent 14 µs on parsing each listing, 14 on its flush and 17 on merges. The primary spent 1.4 µs on splitting it.

Lines are parsed once however many passes name them, but only when their round opens. Sending them ahead would overlap those 14 µs with the round before. It was not built:
at 60,000 updates a second a round has some 75 lines for each of 16 partitions, or 1 ms of parsing. Try it if a first load on separate machines leaves the builders' cores idle.

## What checks it

`BuilderTest` scripts 16 situations in the simulator, and 18 weakenings fail in them. Of the model's weakenings for these rules, `UNEQUAL_BUILDERS`, `ROWS_UNTIL_MERGED`, `VOTE_BEFORE_BUILD` and `SKIP_VOTE`
have no entry of their own. The first two are about redo, and the others come to `VOTE_BEFORE_COMMIT` here. `SENDERS_EPOCH` cannot be written, as a round's epoch is that of its attempt, so the publisher's epoch stands in for it.

# `at_most` and dry runs

## The problem

One wrong filter could delete a catalogue, and there was no way to ask first. A search for the count is no guard: it is of another snapshot, it matches by guesses, and it does not see the batch's earlier lines.

## Where the count is judged

| option | verdict |
| --- | --- |
| Each builder against its share of the limit | The answer would depend on the layout. |
| Each builder against the whole limit, as a first check | It would refuse sooner, but then the refusal's count would depend on the layout too. Not built. |
| **The node that orders writes, from the `matched` that the answer would have** | Built. With one partition that is just before the record is logged. With several, the sum becomes one more refusal among the round's verdicts. |

So a refused batch has done all its work but the logging, and a guarded patch of millions of titles takes as long to be refused as to be applied.
A batch with a filter never has its first pass prepared, so no builder has logged anything by then.

## A dry run

It goes the way of the write. A flush could already judge a batch and withhold it, since builders do that for one that another partition refuses. A dry run is always withheld, and one with a filter is dropped once its commit is made.
Its answer rests on what the listings hold, so it waits for a later record to be committed, as a 412 does. A deposed primary therefore gives none.

**The mode must never reach a primary of 0.5.0 unnoticed**, which would apply the batch. A marker in the body would have needed no plumbing, but with `invalid=skip` that primary would skip the marker and apply the rest. The node that takes the request refuses it until the formats rise.

The first version answered without `seq` and `token`. That made both optional for every generated client, so a dry run now gives the newest write's.

## Proof

The simulator's batches have `at_most`, which the oracle judges. Its sellers also send dry runs that the history does not record, under the key of their real batch, so any seq, change or remembered key fails the check.
`GuardedWritesTest` compares each dry run with the write that follows it, and fails under three weakenings.

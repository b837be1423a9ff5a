# The Kafka sink

A model that tried Tessera as a new user had to write its own consumer. With the offset as the version, that stayed exact through `kill -9`, so the sink is that design as a Connect plug-in.

## `put` waits for the cluster

The client's `Writer` would keep several batches in flight, and `preCommit` would then have to work out each partition's acknowledged offset. It also stops for good at its first
failure, so the sink would have had to rewind the consumer. Writing inside `put` needs neither: Connect commits only what `put` has returned from, and delivers the same records again after a
`RetriableException`. The price is one batch in flight for each task, so the recipe asks for polls of 10,000 records and four tasks. The pipelined form was not built.

`KafkaIT#aBacklogIsWorkedOff` with 3,000,000 records, one run each, from the connector's creation to the last committed offset:

| partitions | nodes | records/s |
| --- | --- | --- |
| 1 | 2 | 89,700 |
| 3 | 8 | 51,100 |

The broker, the worker and every node shared four cores of a crowded machine. The listings have two short fields, and 20,000 ids take all the updates, so a flush folds many of them. This shows that
the sink can pass on 60,000 a second. It does not show that rate with three partitions, nor with real listings.

## What must not reach the dead letters

The first plan was to halve a batch on any refusal about its content, as `Writer` does. But a cluster in the middle of an upgrade answers `invalid=skip` with `invalid_request`, and the whole topic
would have gone to the dead letters, one record at a time. So only the lines in `rejected` are bad, and only `too_large` and the version floor halve a batch. Other refusals are retried.

## A delete needs a version

With `version.field`, a null value has none. Sending it without one looks harmless, but take put 1, delete, put 2, and deliver them again: both puts are stale, the delete applies, and the listing is gone.
So its version must be in a header.

## What it cannot tell

After a key has moved to a Kafka partition with lower offsets, its updates are stale. So are those of any replay, and the answer does not say by how much, so the sink cannot tell the two apart.
The manual gives the steps, with `version.base`.

0.5.0 replaced the offset as the default version, and those steps: see [the checkpoints and the clock](kafka-checkpoints.md).

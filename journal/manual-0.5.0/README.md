# The manual of 0.5.0

These pages are kept as 0.5.0 left them, and nothing updates them. [Today's manual](../../README.md#manual) is right wherever the two differ.
They give inner timers, queues and rare cases that it leaves out, the byte layouts that 0.5.0 wrote, and the timings of single features. Its reports of runs are in [`runs/`](../README.md#reports-of-runs).

| subject | pages |
| --- | --- |
| Requests | [HTTP](api.md), [search](search.md), [matching](matching.md), [ranking](ranking.md), [text](text.md), [schema](schema.md), [versions](versions.md), [conditional writes](conditional-writes.md), [limits](limits.md) |
| Feeds | [Clients](client.md), [Kafka](kafka.md), [import and export](files.md) |
| Operation | [Deployment](deployment.md), [commands](commands.md), [security](security.md), [monitoring](monitoring.md), [backups](backup.md), [memory](memory.md), [sizing](sizing.md), [partitions](partitions.md), [replication and faults](replication.md) |
| Formats | [Segments](formats/segment.md), [the data directory](formats/store.md), [the wire](formats/wire.md) |
| Tests | [Verification](verification.md), [simulation](simulation.md), [fuzzing](fuzzing.md), [benchmarks](benchmarks.md) |
| History | [Every change from 0.1.0 to 0.5.0](CHANGELOG.md) |

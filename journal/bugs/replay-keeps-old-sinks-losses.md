# A replay keeps what 0.4.0's sink lost

**Found by** a model working as a tester of [the Kafka sink's origins](../kafka-origins.md), in 2 runs of 2.

**How it shows.** 0.4.0 dropped 25 changes when the topic grew without `version.base`. After the upgrade, a full replay with `version.or.equal` mends none. The tasks are `RUNNING`, with no dead letter.

**Cause.** Against a version with no origin, a record that 0.4.0 may have read is judged by its offset, as it was then.

**Fix.** None; it is open. A bare offset does not say which partition it is of, so a dropped record looks just like one that was applied. To let both win would undo every write with no version.
The changelog now names the cure, which is to start over on an empty cluster.

**Test.** `known-issues/run replay-keeps-old-sinks-losses` is expected to fail. It needs 0.4.0's sink in `OLD_SINK`.

# The sink assumed that every Kafka partition has a leader

**Found by** a model that read other projects' bug reports, and played three of them on real brokers. None lost a record.

| what happened | mend |
| --- | --- |
| One partition without a leader stopped all of its task's, while the task said `RUNNING`. Each poll first asked for the end of every partition, and that times out as a whole. | Such a partition is left out of the poll's work, as if another task had it, and the log says so. Whether the cluster is the one that was fed is now proved for each partition. A task that *starts* while one has no leader commits less often, since Connect commits all partitions or none. |
| Confluent Cloud refuses segments of 16 MiB. | The topic of checkpoints has 50. Any other policy's refusal says how to create it. |
| A tombstone in that topic failed every start. | It removes its checkpoint, and foreign records are passed over. |
| Only read: an operator's own topic of checkpoints could expire. | The task fails at its start, if it may ask. |
| Only read: a lack of `DescribeConfigs` showed at the first gap. | It is asked at the start. |

The sink's model now takes leaders away. The last two mends have no test.

## Mended later

A [transaction's marker](marker-fails-patch-sink.md) still looked like a compacted record. We thought of proving that an offset exists by asking for the first record after the previous one's time, since that search also finds markers.
It fails whenever the marker's time is not the greatest so far, so it would make the failure rarer and not end it. It was not built.

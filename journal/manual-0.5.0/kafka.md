# Feeding from Kafka

The Kafka Connect sink keeps the listings equal to the last record of each key in a topic. The key is the id, the value is the listing, and a null value deletes it.

Build it with `mvn -pl kafka -am -DskipTests package`, and unpack `kafka/target/tessera-kafka-*.zip` into each worker's `plugin.path`. It needs Java 17 and Kafka 4.4.
Its consumer must be allowed `DescribeConfigs` on the topic, and `Create`, `Read` and `Write` on the topic `GROUP-tessera-checkpoints`.

## Starting a sink

```sh
curl --fail-with-body -X PUT $CONNECT/connectors/tessera/config -H 'Content-Type: application/json' -d '{
  "connector.class": "tessera.kafka.TesseraSinkConnector",
  "topics": "listings",
  "tasks.max": 4,
  "tessera.addresses": "'$NODES'",
  "key.converter": "org.apache.kafka.connect.converters.ByteArrayConverter",
  "value.converter": "org.apache.kafka.connect.converters.ByteArrayConverter",
  "consumer.override.isolation.level": "read_committed",
  "consumer.override.max.poll.records": 10000,
  "errors.tolerance": "all",
  "errors.deadletterqueue.topic.name": "listings-rejected",
  "errors.deadletterqueue.topic.replication.factor": -1,
  "errors.deadletterqueue.context.headers.enable": true}'
```

Keys are text and values JSON. Other converters may give integers, and maps or structs.

- An offset is committed only once its record is in the index or the dead letters. While the cluster is away, the sink waits.
- A record that is delivered twice undoes nothing.
- A bad record goes to the dead-letter topic, with the reason in its headers, and its listing stays as it was. It stops the task if that topic refuses it. `errors.tolerance=all` needs that topic or `errors.log.enable`.

| setting | meaning |
| --- | --- |
| `tessera.addresses` | `HOST:PORT` of any nodes, with commas between. |
| `tessera.key`, `tessera.ca.file` | With [secrets](security.md): a key that may write, and a file with what `tessera secrets ca` prints. |
| `operation` | `put`, the default, or `patch` if a value has just the fields that change. A null then removes its field, unless the value is a struct. A patch creates no listing: one that finds none is [held](versions.md#rules), and copied to the dead letters. |
| `version.field` | The field of the value, or else the header, that has the [version](versions.md) as an integer or as digits. The highest version wins, and among equal ones the last record. A null value needs that header. The default is the timestamp in nanoseconds. |
| `version.base` | Is added to every version. |
| `version.or.equal` | `true` makes a replay of the topic a [backfill](versions.md#backfills). |
| `accept.gaps.until` | A time, such as `2027-01-31T18:00:00Z`. Until then, the sink goes on though records are removed, skipped or below the floor. |

## Order

You may add partitions or replace the topic at any time. Listings that a new topic does not name stay.

Offsets order a key's records in one partition, and their timestamps in two. If those are not the time of sending, set the topic's `message.timestamp.type` to `LogAppendTime`.

## Starting over

After a [restore](backup.md#restoring) or a [recovery](replication.md#when-the-cluster-waits), the sink writes again what the cluster lost. Turn `--version-unit` off meanwhile. A task fails if retention or compaction may have removed
a record that the index needs, if Kafka has lost one that it has, or if the cluster has none of its writes. So keep `retention.ms` and `delete.retention.ms` at three times the age of your backups, and `min.compaction.lag.ms` too if records are patches or their versions can fall.

To mend that, give the sink an empty cluster and a topic that has every listing, and run the following. It also replays the topic for a backfill.

```sh
curl --fail-with-body -X PUT $CONNECT/connectors/tessera/stop
curl --fail --retry 30 --retry-delay 2 --retry-all-errors -X DELETE $CONNECT/connectors/tessera/offsets
curl --fail-with-body -X PUT $CONNECT/connectors/tessera/resume
```

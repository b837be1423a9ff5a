# far-timestamp-drops-moved-keys

**Found by** a model that tested the fixes of the Kafka sink, in two runs of two. [The ordering of moved keys](../kafka-moved-keys.md), or the same commit, caused it.

**How it shows.** One record that is stamped over an hour ahead makes the sink drop the changes of moved keys.

**Cause, by reading.** `VersionClock` now follows any timestamp, but `MovedKeys` ignores a raise of over an hour. `VersionClockTest` lost its input of an hour ahead in the same change.

**Fix.** A record is raised only above its own key's records, by the index. See [the design and its cost](../kafka-origins.md).

**Test.** `KafkaModelIT`.

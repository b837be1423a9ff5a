# Kafka lost a tail together with its commit

**Found by** the model that mended [the uncommitted tail](uncommitted-tail-is-hidden.md), as a rest of it. It was open in 0.5.0.

**How it showed.** Kafka may lose the commit with the tail, while the task ends before it can save a copy. One power cut under a lone broker and its worker does that. The task ran on, and 10 of 40 listings kept values that the topic no longer had.

**Cause.** Nothing kept in Kafka can show it. Take two runs, in one of which the lost records were never sent. After the fault, Kafka's disk is the same in both and the worker has no state, so the next task does the same in both. Only the index differs.

**Fix.** The cluster keeps the furthest offset of each Kafka partition, with its leader's epoch. A task raises that before each write, just as it commits ahead to Kafka. When it starts, or meets another cluster, it reads the offsets, and
checks Kafka's log by them as it does by its checkpoint: the log must reach that far, and no record before there may be from a later leader. Otherwise it fails, and names the cure.

| where the offsets are kept | verdict |
| --- | --- |
| In the origins, which the index has already | Reading them means scanning every version at each start of a task. Not built. |
| Under an idempotency key that is made of the checkpoint | Needs no new state, but a key lasts eleven minutes and an outage may last longer. Not built. |
| As a tombstone of a reserved id, in each batch | Atomic with the write. But it shows in exports, counts as the newest version when a floor is judged, is refused with other tombstones, and no request reads one. Not built. |
| In each partition, taken from the origins as they are applied | Costs no request for a write, but a read would have to gather all the partitions, and a restore to merge their tables. Not built. |
| In the configuration | Each change logs all the synonyms. Not built. |
| **A table in the state of the group that orders writes, with a record and a request of its own** | Chosen. Checkpoints, images, backups and restores into any layout carry it, and it takes no seq and no round. |

An offset only rises, so a late, repeated or evicted task's request is harmless, and one request both raises and reads. It is logged even if it raises nothing, so a deposed primary cannot answer it.
The offset is committed before the write is sent, so any prefix of the log that has the write has the offset.

**Tests.** `KafkaTopicIT.soDoesOneThatIsLostWithEveryCommitThatNamesIt`, with the offsets used again and with the log left short, on a real broker and worker. `SourceOffsetsTest` has takeovers, power cuts and copied disks, and fails under `OFFSETS_ARE_READ_WITHOUT_A_RECORD`. `BestEffortBackupTest` restores the offsets into other layouts.
`known-issues/run tail-lost-with-its-commit` holds with one partition and with two.

**Cost.** One more commit in the cluster for each poll that has records. The sink needs a cluster of this release, and waits until its formats have risen.

**What is left.** These are known from reasoning only.

- If a task dies between raising the offset and writing, and Kafka loses those records, the next one fails though the index is right. That was so of the commit to Kafka too.
- If a broker's metadata goes back too, it may give a lost leader's epoch to a new one. Once the offsets are used again, only [a lost record's own key](sink-drops-after-kafka-goes-back.md) shows that.
- With partitions, a best-effort backup or a new cluster whose primary's group is behind has that group's older offsets.
- The table keeps the 10,000 logs that were named last.

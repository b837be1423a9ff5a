# The index orders the Kafka sink's records

Three rounds of rules in the sink each gave a tester new losses, eight in the last. All had one cause. A task guessed which record had written a listing, from its memory, from a clock that ran over all the keys of a partition,
and from searches of other partitions. Only the index can know that. The options that are marked *not built* were judged by reasoning alone.

## What the index must equal

Each record is applied once, in order. Offsets order a key's records in one partition. Of two partitions, the one with the key's latest timestamp comes last. With `version.field`, versions come first, and that order breaks ties.
Patches are ordered for each field. Two facts override timestamps or ties:

- A record that was sent after the topic grew or was replaced follows all that the index had before.
- With `version.field`, a record that equals the one before it is a producer's repeat, and changes nothing.

## Options

| option | verdict |
| --- | --- |
| More rules in the task | [Built three times](kafka-moved-keys.md). |
| The first of equal versions wins, with a dead letter for each loser | A tombstone often bears its row's version, so ordinary deletes would be refused. A repeat after a sale looks like a loser. It does nothing for moved keys. Not built. |
| The offset in the version's low digits | A version in nanoseconds has no room, and offsets still would not outrank timestamps. Not built. |
| Keep raising all records after a move to a floor | One fast record lifts the floor, and two tasks can compute different ones. Not built again. |
| **The index keeps each version's origin, and compares it in the write** | Chosen. |

`Stamp.over` is the whole order. A later offset of the same log wins, and takes the stored time if its own is earlier. So the hybrid clock is now one for each key, and compaction cannot take its state.
A stored stamp only rises, so a record that was once delivered loses from then on, whichever task sends it. The sink reads nothing back, and `Ties`, `Rivals`, `MovedKeys`, `VersionClock` and `StoredListing` are gone.

A move is sent as a fact: "this record follows what was read under that layout by that time". The first draft left the time out. A task that stood still between two growths would then have put an old record over a newer one, though all timestamps were right.

A record also wins a tie with a write that has no origin, while the listing exists. That would make a replay undo sales after an upgrade, so a record that 0.4.0 may have read also bears the version that it had `formerly`.

## Tests

`KafkaModelIT` runs the sink's `Feed` between a simulated Kafka and a real cluster, with kills, zombies, rewinds, compaction, growth and replaced topics. Its fold knows only the order of sending. It allows no dead letter and no failure.
It has every timestamp that `VersionClockTest` ever had, the hour ahead included, and every case of `TiesTest`, and replaces both. `KafkaVersionsIT` again demands that the last record wins across a restart.
The model's first failures were its own: it expected a backfill of a record that it had compacted, and showed a zombie the end of another topic.

## What failed

A model that tested the first build on real programs had eight finds, of which [one is left](#what-is-left). Most were a fact that the sink stated wrongly, or kept in the wrong place.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Two growths beside an open transaction let 25 of 50 older records win. | A partition's end was its last stable offset, and records beyond that had been sent already. | It is the high watermark. That is one more request in each poll. | The model has transactions. |
| After a fast clock's record and a growth, 23 of 50 keys kept the second of three records. | The second was raised, and its own time forgotten. | A raised origin keeps its own time, and what it was raised above. | Keys of the model get right timestamps after a move. |
| A change to `version.field` with a new topic or connector dropped every record. | Only a checkpoint knew of the default versions. | The origin keeps their kind, and the index refuses. | `OriginsTest` |
| After first offsets that were set by hand, a replay lost 27 of 50 moved keys. | They were taken for 0.4.0's, and those records went with offsets as versions and no origin. | `formerly`, which counts only against a version with no origin. | `OriginsTest` |
| A put with the version of a tombstone that 0.4.0 had written was dropped. | That delete has no origin, and may be one by HTTP that came ahead of the feed. | The put still loses, but is `missing`, and gets a dead letter. | `KafkaVersionsIT` |
| A restore went unnoticed if the topic was replaced while the sink was stopped. 50 of 50 deleted listings were back. | Nothing asked for the former topic's tokens. | A task does, and fails with the cure. | `KafkaRecoveryIT` |
| An export left out a field that ties with a record, and a delete forgot a record that it tied with. | Before origins, a field with the whole's version made no difference. | Both keep it. | `FieldVersionsTest` |

## Cost

- An origin takes about 30 bytes, by its layout, for each listing and each patched field, and 120 to 350 in a line. Neither was measured, nor was the rate.
- Rows of versions have a new tag, from log format 5. So the cluster is upgraded before the sink, which otherwise fails and says so.
- Exports carry origins, and 0.4.0's Java client refuses such versions.
- A connector that changes from default versions to `version.field` fails until it has a `version.base`. It would have had every record dropped as stale.

## What is left

These are known from reasoning only.

- A key's *own* timestamps go back as it moves, and the index gets the older record only after the move: from a backlog, or in a replay after a restore. The timestamps then decide. [In general nobody can order those](kafka-moved-keys.md#what-nobody-can-order).
  After a restore the checkpoints could, but the index would have to keep every listing's `after` too.
- A checkpoint keeps the last four moves.
- If the offsets are deleted before the new sink first runs, the first replay applies each key's last record once more.
- A replay does not bring back the moved keys that 0.4.0 dropped. Starting over on an empty cluster does. A bare offset does not say which partition it is of, so a dropped record looks just like one that was applied. To let both win would undo every write with no version.

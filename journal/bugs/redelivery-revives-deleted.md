# With `version.field`, a record that came again revived a deleted listing

**Found by** a model that tested the sink. The fix of [`kafka-equal-versions`](kafka-equal-versions.md) caused it.

**How it showed.** Listings were deleted and sold over HTTP, with no versions. After a killed worker, a replay or a producer's repeat, all 50 were back and all 50 sales undone.

**Cause.** A new task let every record win a tie unless it could show that there was none. With a counter for each listing, that is nearly all of them.

**Fix.** The burden of proof is turned. A put wins only if this task has seen the earlier record of that version change the index, which proves that the later one is new. A delete always wins.
Any other record that has its listing's version and other values is copied to the dead letters, since it is either a repeat or a lost tie.

| other option, not built | why not |
| --- | --- |
| Commit the offsets that are about to be written, to know first deliveries | A producer's repeat is a first delivery too, and a source that restarts with the worker sends many. |
| Read back for the key's earlier record | It has to pass Connect's converters again, and compaction may have removed it. |
| Keep the record's offset as the version of a removed field | Doubles the lines, and no line can depend on another being stale. |

**Test.** `KafkaVersionsIT.recordsThatComeAgainUndoNoWriteWithoutAVersion`, `TiesTest`. `theLastRecordWinsAmongEqualVersions` demanded what caused this, for two puts across a restart. It now expects their dead letters, under another name.

**Cost.** Of two puts with one version on both sides of a restart, the first stays. Stale records have their listings read, which slows a replay, by how much was not measured. A repeated tombstone deletes a listing that was put with no version since.

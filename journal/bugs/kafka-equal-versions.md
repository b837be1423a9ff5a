# Of two records with one version, the first won

**Found by** a model that tested the connectors of 0.4.0 on a real broker and worker.

**How it showed.** With a time in `version.field`, an update, a delete or a put after a delete was dropped if the record before it had the same time.

**Cause.** An equal version is not newer, and nothing broke the tie.

**Fix.** A record that may tie with an earlier one is sent with `or_equal`. `Ties` tells that from the keys that the task has seen, and for others from the greatest version in the checkpoint. That does not undo a delete, so for a stale put of an absent listing the sink asks whether the delete has just that version, and then puts it with none.

**Test.** `KafkaVersionsIT.theLastRecordWinsAmongEqualVersions`, `TiesTest`.

| other option, not built | why not |
| --- | --- |
| The offset in the low digits | The user's versions are shared with other writers and the floor, and nanoseconds leave no room. |
| One more than the tied version | A counter's next record would then be stale. |
| `or_equal` on every record | Every replay would undo writes that have no version, such as sales. |

**Cost, and what is left.** Versions cannot fence records that share one. A task that stands still past its session can still write the first of two tied records after its heir has written the second, or finish a tied put after a later delete.
A record that may tie, and is delivered again, overwrites what was written without a version meanwhile.

**What failed.** The model that tested the fix found `repeated-put-loses-tie`: after a delete, a put and the same put again in one poll, the repeat counted as the last record but not as a tie, and the listing stayed absent. The test now has that repeat.

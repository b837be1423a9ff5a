# A replay keeps what 0.4.0's sink lost

**Found by** a model working as a tester of [the Kafka sink's origins](../kafka-origins.md), in 2 runs of 2.

**How it shows.** 0.4.0 dropped 25 changes when the topic grew without `version.base`. After the upgrade, a full replay with `version.or.equal` mends none. The tasks are `RUNNING`, with no dead letter.

**Cause.** Against a version with no origin, a record that 0.4.0 may have read is judged by its offset, as it was then.

**Fix.** None; it is open. A bare offset does not say which partition it is of, so a dropped record looks just like one that was applied. To let both win would undo every write with no version.
The changelog now names the cure, which is to start over on an empty cluster.

**A second review, for 0.6.0.** The argument holds only in part. A backfill gives the stored version the origin of its record, and a dropped record that comes *after* that wins by its timestamp. So the order in which the partitions are read decides:
in one run of the unchanged script all 25 changes came back. A second backfill would meet the right order, but nothing mends a listing whose stored version is a delete, since a backfill undoes none, or whose record has expired.
With half of the keys deleted before the growth, 10 of the 25 stayed wrong through three backfills. The script now has those deletes, so that it does not depend on the race.
Letting every record of a backfill beat a bare version would mend more, but shoppers would see each listing's old values until the replay had passed them. So it stays a limit, and the cure is still an empty cluster.

**Test.** `known-issues/run replay-keeps-old-sinks-losses` is expected to fail. It needs 0.4.0's sink in `OLD_SINK`.

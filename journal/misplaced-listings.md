# Listings that 0.4.0 put in the wrong partition are reported, and not moved

## The problem

[That bug](bugs/builder-takes-other-partitions-lines.md) left no error behind, and its listings outlast an upgrade. Each tool did something else with them.

| | 0.4.0 | now |
| --- | --- | --- |
| A node | Says nothing | Counts them in its `trouble`, and logs their ids |
| A backup, and a restore into as many partitions | Keeps them | The same, and the new nodes report them |
| A restore into a divisor of that number | Keeps them unchecked, so one index can have an id twice | Refused, with the cure |
| A restore into any other number | Drops most of them, silently | The same refusal |
| An export in parts | [Leaves them out](bugs/export-skips-misplaced.md) | Has them |

## Options

| option | verdict |
| --- | --- |
| Move each to its partition | No. If its home lacks the id, the put was either lost or deleted since, and nothing says which. Moving would revive deleted listings. |
| Delete or hide them | No. One may be the only copy of an acknowledged write. |
| A command or a filter that mends them | Not needed. A write by filter goes to every partition, so `delete_where` on the ids already removes every copy, in one batch with the puts that replace them. |
| The ids in `/v1/status` | No. That would show listings' ids to a key that may only watch. |

So the owner of the data decides, and `MisplacedListings` gives the ids. Misdirected deletes and patches changed nothing where they arrived, and cannot be found.

## Cost

A partition's node reads all its ids once after each start, in the background. It goes on with new segments only while it has found some, or a node of 0.4.0 may be there.
A restore that changes the number of partitions reads the ids once more. Neither was timed.

## Tests

`JointBackupTest.misplacedListingsAreReportedUntilTheyAreMended` and `misplacedListingsAreRestoredAsTheyAreOrNotAtAll`.

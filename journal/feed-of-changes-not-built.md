# A feed of changes: not built

The wish is an export with `since`, which gives just the listings that changed or were deleted after a token, at a cost that follows the changes. Nothing was coded. These ways were considered:

| way | what is wrong with it |
| --- | --- |
| Compare two pinned snapshots | A pin lasts minutes, so a consumer that pauses starts again from a whole export. After a merge, comparing costs the segment and not the changes. |
| Read the log from that seq | A checkpoint drops the log, and a record names a deleted listing by its place in a segment that may be gone. |
| Use the table of versions | It knows only ids that had a version, and not at which seq. |
| Keep each listing's last seq | It needs a new segment format, a seq in every overlay, and tombstones for all deletes, with a floor of their own. |

The best seems a fifth: each commit writes a small sorted run of the ids that it changed, merged and expired as the runs of idempotency keys are. An export would take the union of the runs after `since`, and look
each id up in its snapshot, where an absent one is a delete. It gets 410 once a run that it needs has expired. That adds a kind of part to every flush, checkpoint, backup, repair and change of partitions, and
some 1 MB/s at 60,000 updates a second. It needs the simulator's proof, and a measurement of the write path, before it can be trusted.

It [was built later](feed-of-changes.md).

# A feed of changes

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

A cache or a warehouse that follows the catalogue had to export all of it each time. The wish was an export with `since`, whose cost follows the changes, and which gets 410 rather than give a part. The manual has what it promises.

## The options

Only the last was built, so the others have reasons and no numbers.

| way | what is wrong with it |
| --- | --- |
| Compare two pinned snapshots | A pin lasts minutes, so a consumer that pauses starts again from a whole export. After a merge, comparing costs the segment and not the changes. |
| Read the log from that seq | A checkpoint drops the log, and a record names a deleted listing by its place in a segment that may be gone. |
| Use the table of versions | It knows only ids that had a version, and not at which seq. |
| Keep each listing's last seq | It needs a new segment format, a seq in every overlay, and tombstones for all deletes, with a floor of their own. |
| Each node notes the ids as it replays | Nothing is shipped, but every replica takes a cache miss for each update, and a restart or a new disk forgets all. |
| A third family of row segments | Segments are loaded into memory, and each write would look up its id's old row. |
| **Sorted runs of changed ids, carried by the log** | They take disk, and are shipped again at each merge. |

## The design

Each commit brings a run of the ids that it changed. The primary merges runs as it does idempotency keys, keeping each id's newest seq. An export merges the runs that end after `since`, and looks each id up in its own snapshot.
An id that is absent there, or fails the filter, is a delete. A replica reads nothing of a run until it is asked. The cursor is just an id, so the gatherer of partitions needed only a new kind of place.

- **A commit without a run ends the history.** This one rule in `Replay` covers an earlier release, the feed being off, a short disk and a bulk batch with too many ids. A future kind of commit that forgets its run causes a 410, and no gap.
- **A run's bytes hold ages, and not seqs.** A builder makes it before its round has seqs. The manifest holds the last seq. So the token of a write in the middle of a flush also gives the earlier writes of that flush.
- **Retention is in bytes.** A time bounds no disk: a day at 60,000 updates a second is up to 40 GB.
- **Words are refused, and a new schema ends a filtered feed.** What `q` matches depends on synonyms and on the other listings. A retyped field changes what a filter selects, with no write.
- **A restore into another number of partitions drops the runs.** Another partition's ids would look like deletes. A salvage drops them too, since it loses listings without a commit, and the token of seq 0 is valid in every history.

## What it costs

All on four cores of a crowded machine, alternating off and on (1 GiB), so only large differences mean anything. "Off" is the same build, in which no run is made.

| at 60,000 updates a second, 500,000 listings | off | on |
| --- | --- | --- |
| One store (`WriteTiming`, `-DkeepChanges`): µs of CPU an update | 26.7, 28.8, 27.1 | 29.2, 28.6, 29.1 |
| The same: bytes of records and whole merged files an update | 828, 835, 841 | 869, 864, 857 |
| Two nodes over HTTP, skewed, 78% patches: the primary's µs an update | 18.6, 15.3, 18.1 | 15.8, 18.9, 18.5 |
| The same: the follower's | 11.9, 9.3, 13.3 | 11.8, 12.2, 10.3 |
| The follower's µs a search afterwards, one at a time | 272, 228, 196 | 290, 241, 206 |

So it adds about 5% to the writer's CPU and 29 bytes, or 3.4%, to what is shipped. The follower's cost is lost in the noise. Searches took 5 to 7% more in each pair, but the series fell by 28% from first to last, and no search reads a run. A quiet machine would have to settle that.
A `delete_where` of 991,000 listings took 482 ms against 309 ms, one run each.

That is little, but not nothing, and most clusters have no consumer. So it is off until `--keep-changes` is set.

| median ms over HTTP, for so many changes | 0 | 10 | 1,000 | 100,000 | whole export |
| --- | --- | --- | --- | --- | --- |
| 200,000 listings | 2.5 | 1.9 | 5.2 | 265 | 226 |
| 2,000,000 listings | 0.7 | 0.9 | 3.6 | 389 | 1,936 |
| 200,000 in three partitions | 3.5 | 5.4 | 5.2 | 399 | 947 |

A change costs 2 to 4 µs, against 1 µs for a listing of a whole export, since ids come in no order of the segments. A token in the middle of a merged run also passes over that run's older ids, so runs stop growing at a sixteenth of the limit.

## What was wrong at first

- Each run's cursor was to skip the old ids by itself. A partition keeps nothing between asks, so every ask would have scanned the same long gap again. The seq is now tested after the merge.
- Runs are merged 32 at a time, to be shipped less often. The small ones lie in the log, so each could keep a log file of 32 MiB. They are now moved out once they keep more than two.
- On a short disk only the next delete dropped the runs, so puts could have waited for room that nothing freed. The leader now drops them by itself. The price is that even a brief shortage costs the consumers a whole export.

## The checks

`bin/tessera-sim changes` plays the two simulations of clusters with the feed on and resized at random. A follower exports one node, and requires that the changes since any earlier export of that partition lead to the same listings. It is a simulation of its own so that the old seeds draw the same faults.
It reads each partition's store directly, so only `ChangesIT` covers the gathering. `ChangeHistoryTest` requires that faults cause no 410, and that no other id is given. Five weakenings fail it. `FeedOfChangesTest` compares with the oracle, under random filters, slices and cursors.
No test reaches the limit on one batch's ids.

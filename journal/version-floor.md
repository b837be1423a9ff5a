# Forgetting by a version floor

## The problem

A cluster forgot a delete after `--keep-deletes` of served time. Three known bugs came from that, each with a script that showed it.
A put that was later still [revived its listing](bugs/early-patch-dropped.md). Time had to stop while puts were refused, so [a disk full of deletes stayed full](bugs/full-disk-stops-expiry.md).
And since nothing could free such a disk, absent listings had shares of it, which [an export did not fit](bugs/export-past-held-share.md).

Those entries prove that bounded memory cannot answer every late put. The proofs take it as given that a put of an unknown id must be accepted. The floor gives that up, and only where the operator says so.

## The rule

An absent listing whose versions are all below the floor is forgotten. An operation below the floor is refused unless its id has the version of a put or a delete.

A model ran every order of four operations on one id, with one repeat and two rises: 1.9M orders with no violation. It fails if any row is taken to suffice. A patch above the floor makes a row after the delete's has gone, and the late put gets in.

## Decisions

The options below were reasoned, and only the chosen ones were built, unless it says otherwise.

**Forgotten is a function of the state** (`Retention`), and rows are removed later. If a row counted until it was removed, the same late put would be stale on Monday and refused on Tuesday. A rise takes a seq, since it changes an export.
For the same reason a forgotten row costs a batch no effort, and a write by filter below the floor is refused whatever it selects.

| who removes the rows | |
| --- | --- |
| Each flush, as before | A full disk takes no batch. |
| Merges | A merge must keep the number of rows, and replicas check that. The planner would also not know which parts are worth merging, or that their output fits a full disk. |
| Ranking rows by version, for a binary search | Three releases have ranked them by time, and merges would mix the two. |
| **A job that reads them, and a commit with no batch** | It needs no new record, and merges then see ordinary deletes. It keeps the range of versions in each 4,096 rows, so a rise reads only the blocks that it reaches. |

| following the clock | |
| --- | --- |
| The floor is the clock less a distance | The floor never falls. One primary whose clock is ten years ahead would refuse new listings for ten years, and so would `ms` typed for `s`. A new cluster would refuse its first load. |
| The same, at no more than twice the speed of time | It only delays that. |
| **The same, but no further than the newest absent listing's version** | Nothing is gained beyond it. A wrong clock forgets deletes early, which can only refuse late operations. An idle cluster logs nothing. |

**`--keep-deletes` stays**, as the distance behind the clock. Without `--version-unit` it does nothing, and its old promise, that a delete is kept at least so long, still holds. So no script breaks.

**Lowering a version** was done by deleting and waiting. Without another way, one version in nanoseconds among milliseconds would freeze its id for good, so a delete can now have `"forget": true`.

**Before the formats rise** there is no floor, and every node must go on computing 0.3.0's time of forgetting. A new primary dates its deletes a year ahead, so neither release forgets them. At the rise that time is fixed. What lies before it stays forgotten.
The first two releases did not log that time. Their expired rows count again if they are still there, which is the safe side, unless the listing has been put since.

**A restore is one line.** Its held values may stand beside the id as well as under `held`, where a value of the greatest depth would nest one too deep. A line may have 5 MiB, not the 3 that was planned: short names with versions of 19 digits take nearly four times their room as JSON.

## What failed

Deleting the shares of the disk looked free, as the floor could now empty it. A test said otherwise. A disk of 400 KiB was filled with 178 listings that versioned patches had made 2 kB large, and those were deleted without a version.
After 79 deletes 9.7 kB were free. No merge had room, and neither a versioned delete nor the floor freed a byte.

Each delete had moved its values into a row. On paper it freed what it took, so the rule for a disk that is down to its headroom let it pass, but the room comes back only with a merge.

| such a delete is refused if | result |
| --- | --- |
| Its parts take over half of what it frees, plus 1 KiB | Values of 2 kB pass, at the pace of merges. Values of 1.2 kB still filled the disk for good. |
| Its rows, less 512 bytes, take over half of what it frees | No disk stuck. But the simulator saw deletes refused that used to be taken, while half of the margin was left. |
| **The same, once the whole margin has gone** | Six sizes from 120 bytes to 2 kB all end with an empty catalogue and a free disk. |

That refusal is an ordinary `unavailable`, and ends when merges have caught up.

The simulator and the store's tests then freed every full disk, and three real nodes with 32 MiB did not. Each standby held a log file of 14 MB that the primary had already deleted, and a merge's output that did not fit had cost it some ballast.
A node whose ballast is spent takes no commit, and the removal of rows is one. So the floor rose, and the log stopped at the next record. A commit with no batch now needs no ballast. It may not spend any either, since there can be thousands.

## A floor with a digit too many

Without a unit any number was taken, and new listings were then refused until the feed's counter had passed it.

| option | verdict |
| --- | --- |
| Let the floor fall again, to just above what it has forgotten | Reasoned. A row counts as forgotten from the rise on, in every flush, so each would have to log the newest that it passed over. |
| Keep the newest version in every manifest, and have the primary judge | Reasoned. It is exact, but changes the checkpoint and every builder's report, for a guard against slips. |
| **The node that takes the request samples the versions of every partition** | Chosen. It reads 128 rows of each segment at a fresh snapshot, and refuses a floor that is more than 1 above them all. |

128 rows were too few. `VersionFloorIT` has one delete of version 2 among a full disk of version 1, and its floor of 3 was refused just when the operator needed it. The event loop had set that size.
Now a thread of its own reads the rows, and stops at the first version that justifies the floor. It reads every row of a segment of up to 250,000, and a sample of that size from a larger one. Its time on a large partition was not measured.

A sample can miss the very newest, and an export's floor may lie above all that is left. So `force` passes the guard, and `import` sends it.
A slip that stays below the newest version is still taken, but keeps no new listing out. `VersionFloorIT.aFloorAboveEveryVersionNeedsForce` has the case, on one and three partitions.

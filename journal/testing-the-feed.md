# Testing the feed of changes

A model that wrote none of it tried to break the promise: an export with `since` gives every change or a 410, and a token with another filter is refused. It read the code first, and then tried each lead on real processes.

## Finds

All four are mended. None needs a fault.

| bug | how it was found |
| --- | --- |
| [A new vector field leaves a gap](bugs/new-vector-field-leaves-gap-in-feed.md) | By asking what alters an exported listing without a commit. It was the only gap. |
| [The command and HTTP refuse each other's tokens](bugs/command-and-http-refuse-each-others-tokens.md) | By accident, in the script for the next. |
| [A misfit has a file of changes refused](bugs/file-of-changes-is-refused-for-a-misfit.md) | By sending the file as a batch, which no test did. |
| [The command hides `write_lost`](bugs/command-hides-write-lost-in-feed.md) | By repeating through the command what the tests did over HTTP. |

## Under faults

`experiments/changes_under_faults.py` has two writers send puts, patches, deletes and writes by filter to 6,000 uneven ids, half of them with late versions. Three consumers use HTTP: one of everything, one with a range and `fields`, and one with words and an exclusion. A fourth is the manual's pair of commands, with `--no-versions`.
After each step a copy is compared with a whole export at that step's token. Each group has three nodes.

| partitions | build | faults | lines written | changes applied over HTTP | comparisons: HTTP, command | differences, 410s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | before the fixes | 2 kills, 1 of a whole group, 1 pause, 2 restarts | 26,166 | 63,205 | 114, 8 | 0, 0 |
| 3 | before the fixes | 2 kills, 1 of a whole group, 1 pause, 2 restarts | 11,171 | 24,778 | 166, 6 | 0, 0 |
| 1 | after | 4 kills, 1 of a whole group, 3 pauses, 6 restarts, 2 empty disks | 228,159 | 368,172 | 209, 53 | 0, 0 |
| 3 | after | 4 kills, 1 of a whole group, 3 pauses, 4 restarts, 2 empty disks | 100,343 | 232,838 | 247, 31 | 0, 0 |

The machine was crowded, so this is at most some 2,000 lines a second, and no history reached its bound. The whole export is the product's own, so this shows agreement and not that either is right.

## What else held

Each was tried once, the first with one partition and with three, and the others with one.

- A copy stays equal through writes by filter of 96,000 listings beside other patches, and when a patch or a restore brings a kept-out put back, also in a batch with a filter.
- Searches, gets and exports take the longer token as `token` or `at`. So do 0.5.0's `search` and `export`, and thus its client, on an upgraded cluster.
- During an upgrade from 0.5.0 `since` gets 503, and after it an earlier token gets 410.
- A follower gives the changes from before it was founded. After a promotion both clusters give the same lines.
- Adding an integer, a keyword or attributes alters no exported value, nor does re-indexing a vector as a keyword.

**Wrong guesses.** I expected a bulk batch to miss a put that comes back, since `BulkIds` passes over stale and missing lines. But such a line is reported as neither, and any other change is noted by its position.
I also expected a key's scope to give away ids as `deleted`, but such a key cannot export.

## Left as it is

- The token of a *filtered* export from before the formats rose gets 400, not 410. Its text does say to start again.
- An empty file of changes is refused as a batch, and a large one must be split. The manual now says so.
- A new codebook is a change of the schema, so it ends every filtered feed. The manual now says so.
- `--save-token` writes in place and does not sync. A crash may leave it empty, which costs a whole export.

Not tried on real processes: forced recoveries, best-effort backups, and a follower of another layout. I found no gap in the code that I read of them.

## Review of the rule for restores

[The rule](bugs/restore-revives-put-of-forgotten-filter.md) is right for the case that it mends, but leaves [an import that revives a deleted listing](bugs/import-revives-kept-out-put.md). A patch from before the filter acts as a plain one does. A newer patch revives the put only if a filter selects it without that patch and none does with it, which is the outcome had the patch come first.

The oracle shares no code with it, but has the same two clauses, written in the same commit. So it guards against slips and not against a wrong rule. For `forget`, the only independent check is the case in `KeptOutPutsTest`, whose answer comes from the order of the versions. `LatePatchesTest` has no `forget`.

By their code, both take "no filter selects it" to mean that a patch from before the filter has moved the put. That is the import's bug, and after `forget` too such a patch of an unrelated field brings the put back.

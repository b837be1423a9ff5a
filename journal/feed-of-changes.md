# The feed of changes, on by default

[The earlier entry](unreleased/feed-of-changes.md) has the options and the design: each commit carries a sorted run of the ids that it changed, and a commit without one ends the history. This is what the port to log 6 changed.

## On by default

A feed that must be turned on first has no history on the day that somebody needs it. But a fixed 512 MiB is too much for a small disk, and only the leader knows the disks.

| option | verdict |
| --- | --- |
| A bound in the logged configuration alone | A store with a quota of 1 GB would give half of it to ids, and drop them all each time that it ran short. |
| Each node trims by its own disk | Nodes would answer the same request differently. |
| **The logged bound, and the leader logs the loss of the oldest runs past a thirty-second of the disk** | Chosen. It is the record that a short disk already used: a merge with no output. |

## Binding the token to the filter

A consumer that widens its filter would never get the unchanged listings that now pass. So the token of an export ends in a hash of its `filter`, `exclude`, `scope` and `fields`, and `since` requires the same.

| option | verdict |
| --- | --- |
| A second token in the last line | People would pass the first one, and programs that compare the last line would break. |
| Accept a plain token with any filter | A consumer that narrows a whole copy keeps listings that no longer belong. |
| The hash in place of the token's checksum | The length would stay, but a mistyped token could name another snapshot. |
| **A longer token, only for an export that selects** | Chosen. Every request takes it as the plain one. 0.5.0's Java client reads no cluster id from it, and treats it as opaque. |

The hash is of the request's JSON with sorted members, and not of its meaning. So `"price": 5` and `"price": [5]` differ, which costs a clear refusal. `part` is left out, so that the number of slices may change.

## What else differs

- **A patch can now create a listing,** by bringing back a put that a filter kept out. The old code for a batch with a filter noted only the positions that it deleted or patched, and its puts. It now notes every line that was neither stale nor missing. I found that by reading.
- A restore with partitions, and the alignment of a new cluster, end the history. The earlier build kept it for equal layouts, but a best-effort backup's partitions may lack rounds, and no run names those.
- **Runs of ids no longer count as merge debt.** With them, `BulkDraftTest` had writes refused while merges were held up. No write should wait for a feed, so past 4,096 runs the oldest are dropped.
- Until the formats rise no run is made, and no token is longer.
- The consumer runs in a quarter of the ordinary seeds of the simulator, with one partition and with several. So it meets every fault, forced recovery and restore that they have.

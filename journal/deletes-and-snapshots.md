# Deletes, snapshots and when a file may go

## The problem

Nearly every update deletes a listing from some segment, and each of 40 commits a second is a snapshot that may be read for five
minutes. That is 12,000 live versions of the deletes of 400M listings. No commit may cost in proportion to the index, replay may
not wait for a reader, and no reader may lose its memory. All that follows was reasoned, and then checked by simulation; no
alternative was built.

## Versions of deletes

| option | a commit costs | 12,000 versions cost |
| --- | --- | --- |
| Copy each changed bitset | Up to 50 MB | Far too much |
| Copy only the changed 4 KiB pages | 1,500 scattered deletes touch about 1,400 pages: 6 MB | 70 GB |
| One journal for each segment; a snapshot is a count | 8 bytes a delete | Nothing more |

With the journal a manifest holds one number for each segment. It costs about 8 bytes a listing off the heap on every node, 3.2 GB
at full size, and a search that meets a deleted position reads one more number to learn whether its snapshot sees that delete.

The journal paid twice more. The primary applies its uncommitted records with the ordinary function, so that the next flush need
not wait for a standby; readers hold older counts and see nothing, and stepping down is cutting each journal back. And a merge finds
the deletes that raced with it as a range of each input's journal. Those committed while it wrote go in a trailer of the output,
which each node loads off the loop as the file arrives. Only those since then go in `MERGE`, so that the record of a merge that ran
for minutes is small and quick to apply.

A checkpoint stores deletes as sorted gaps, about a byte each, and forgets their order: no older state is rebuilt from it. So
journals differ in order between nodes while every count agrees, and an image of one state is the same bytes wherever it is made.
Checkpoints and start-up do grow with the number of deletes. Checkpoints are spaced by their size for that reason.

## Mark and sweep, not reference counts

Counting references from manifests to files, as Lucene does, has an increment and a decrement on every path: staging, rolling back,
truncating, installing, resetting, a merge given up. One missed decrement fills a disk slowly, and one too many is a crash.

Every kept state is the checkpoint plus some of the records after it. So what recovery needs already covers them all, and the files
to keep are: the checkpoint's, the log's since, those of revoked states that still have a reader, and those leased to a running job.
Once a second, and after each checkpoint, we list them and delete the rest. A forgotten file cannot leak, and unmapping falls into
batches by itself. A reader touches one counter, on its state.

The name is removed on the loop and the file closed on a worker. The last close is the slow part, and a removal that ran later could
overtake a new copy of the same name.

## Pinned bytes as a subtraction

Each manifest carries a running total of the log written and the files retired. What a snapshot pins is the newest total less its
own, the same on every node, with no sets to compare. It is approximate in both directions: it counts small segments in recent log
that are still live, and not the old log file that one small live segment can hold. An idle store merges its small parts into one to
free those files.

The same total stops an idle cluster from reclaiming for ever. `RECLAIM` is itself a record, so there is always a newer position to
reclaim to. Among states with the same total and seq we choose the first, which also spares a long export from being revoked for a
change of standbys that freed nothing.

## A full disk

A replica frees room by applying `RECLAIM`, which may lie behind commits that it has no room for. So it drops the older half of its
own snapshots and checkpoints, and repeats that until the append fits. The first version held back while a sweep was under way, so as
not to drop more than it had to. On reading it again we saw that a copy which fails for lack of room leaves a file to sweep every
time, so a replica that needed a large merge output would have waited for ever.

# After a promotion, `--keep` removed newer backups and `restore` took an older one

**Found by** a model that tested the follower clusters of 0.6.0. It needs no fault.

**How it showed.** A backup was taken of the source, and after a planned promotion three of the new owner, with `--keep 2`. Of snapshots 3 to 6 the directory kept 3 and 6, and `restore` took 3.

**Cause.** A follower shares its source's id, so their backups have one generation. Within that they were sorted by the epoch and position of each cluster's own log.

**Fix.** They are sorted by snapshot, which both clusters share. Those of one snapshot stay in the order of their files' numbers, which is the order of taking. The tester suggested the place in the log for that, but it is no better there.
Nothing that is stored changes, so a directory of 0.6.0 comes out right. What it has pruned is gone.

**Test.** Two in `BackupDownloadTest`, which fail with the old order.

**Cost.** None. A backup from a cluster that is behind the directory's newest is now refused after a promotion too.

## Other places that compare an epoch or a position across clusters

These were read, and not run.

| what | goes by | verdict |
| --- | --- | --- |
| Names of segments, versions, keys and changed ids | The cluster's own epoch | [The same mistake](part-names-used-again.md) |
| Keys' ages, and their losses | Served time, which the copied records carry | Sound |
| The feed's positions, cursors and tokens | The shared history's id, epoch and seq | Sound, but see [the join](feed-expires-at-second-move.md) |
| The sink's offsets | Kafka's own | Sound |
| Caches of searches | The segment's object or serial number | Sound |
| A backup's object names | The part's name and CRC32C | An image is named by its own log's place. Equal names are compared by SHA-256, and another's file is refused. |
| `ClusterOrigin.end` | The founders' own logs | A restore has no founders, so it is never compared there. |
| Spare files in `BlobStore` | The name's epoch against the log's | Across a promotion a spare file may go early and be fetched again, or stay its ten minutes. No answer depends on it. |

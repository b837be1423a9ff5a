# `take --keep` removed the backup that it had just made

**Found by** the operator tester, a model.

**How it showed.** A restored cluster was backed up, the restore was called off, and the original's next backup was pruned at once, with "Backed up" and status 0.

**Cause.** Backups are ordered by epoch, a restore's is far ahead, and pruning did not know which backup was new.

**Fix.** `take` refuses a cluster whose snapshot is below the directory's newest, since a restore would never pick its backups either. `Pruning` keeps the new backup whatever the order.
The proposed test was the log id, but that would refuse a backup from a replica that lacks one `RECLAIM` of the last backup's node. Seqs rise across restores too.

**Tests.** `DownloadTest.aClusterThatIsBehindTheDirectoryIsRefused` fails without the refusal. `theNewBackupIsKeptThoughItsNodeHadFewerRecords` covers the replica. The script holds.

**Cost.** After a restore is called off, the operator must move its descriptions away or use another directory. The message says so.

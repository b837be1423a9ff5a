# Backups, coordinators and repairs trusted bytes whose sync had failed

**Found by** reading: these were left over from [the store's fix](failed-sync-trusted.md). After a failed sync Linux keeps the pages in its cache as clean, so the next process reads them, syncs with success, and has nothing on the disk.

| where | how it loses data | fix |
| --- | --- | --- |
| `backup take` | It fails at the sync of a `.part` file. The next take resumes that file, verifies it from the cache and publishes it, and `--keep` then removes the sound backups. One fault is enough. | What an earlier take left of a file is written again before the sync. |
| A coordinator | It ends at a failed commit, restarts, and reports that transaction as its own. After a power cut it has a later epoch without the transaction, and could be elected with it missing. | A start writes its two newest logs again, and syncs them. Snapshots and epochs are renamed only after a sync, so they need nothing. |
| A repair | The node ends, restarts, finds the piece sound in the cache and takes part. The scrub reads the cache too. The piece may be a whole lost file, of which the cluster then has one copy fewer than it counts. | An empty file `mending-FROM-TO-FILE` stands while bytes are mended. A start that finds one writes those bytes again. |

Exports and secrets write a new file and rename it after its sync, so they never resume one.

**The exemption for a full disk** in `Syncs` was dead code: a sync never reports `DiskFullException`, on a real disk or a simulated one, since it may have dropped data whatever its reason. It is gone, and a full disk heals as before.

**Rejected.** Deleting the `.part` file, or writing the mended bytes again, at the failure itself: the process may be killed first, and the disk is failing just then.

**Tests.** Each failed before. `AfterFailedSyncTest.soIsAFileThatWasMended` shows the loss on the simulated disk. `DownloadTest.aPartialFileThatWasLeftWholeIsWrittenAgain` and `DurableDataTest` use real files,
and show only that the bytes are written again: those two losses are reasoned, and no real file system was made to strand a page. `SyncsTest.norBesideOneThatIsFailing` fails without the lock.

**Cost.** A resumed take writes its earlier part once more. A coordinator's start writes two logs, padded to a whole MiB, and fails if it cannot read them or lacks that room. A node that ended during a repair writes that piece once more.

# A restart after a failed sync trusted bytes that were not on the disk

**Found by** the core tester, a model, as a case that it had not run. [Our assumptions](../assumptions.md) had it as harmless, since checksums would find the damage and a peer would mend it.

**How it showed.** The simulator's failed sync was made to do as Linux does: the pages stay in the cache, marked clean, and no later sync writes them unless they are written to again.
Both nodes of a group failed one sync of the log, restarted, and acknowledged a further write. After a power cut a node had lost a committed record that it had reported as synced.
The hole lies before all later records, and one fault of shared storage can give it to every node, so that no peer can mend it.
A promised epoch was forgotten in the same way, and a checkpoint and a copied segment were put to use with holes in them.

**Cause.** Recovery read those bytes from the cache, synced the file, and took the success for proof.

**Fix.** It writes them again before that sync: the records after the log's `synced` mark, both slots of `identity`, and the last 16 MiB of the checkpoint and of each file that nothing names.
Such files are synced every 8 MiB, and a failure ends the process, so nothing earlier can be affected. If the disk still fails, so does the start.
Dropping the cache was rejected: it is only advice, it skips mapped pages, and done at every start it would make each restart cold.

**Test.** `AfterFailedSyncTest`, whose four cases all failed before. Random seeds fail syncs in the same way. No real file system was made to fail one.

Repairs, the coordinators and backups [were mended later](failed-sync-trusted-elsewhere.md).

**Cost.** A start writes those bytes once more. On a plain replica, which syncs its log only for a checkpoint, that is the log since the last one. Not measured.

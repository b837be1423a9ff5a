# The coordinators keep a recent commit

**Problem.** If every disk of a group [goes back in time](bugs/old-disks-lose-write.md), none shows it. The lost seqs were issued again, so `at` gave other listings. That is what restoring all volumes from snapshots does.

| option | verdict |
| --- | --- |
| Jump after every restart of a whole group | It breaks the promise of no gap, for every user. |
| Reserve seqs at the coordinators before giving them | Writes would stop when the reserve ends while those are down, and a plain restart would skip the rest of it. |
| Tell them of each commit before answering | Exact, but every write waits for them. |
| Renew `listedAt` in the roster | Each renewal could beat a candidate's compare-and-set, or a recovery's. |
| Tell them afterwards, in a znode of its own | Taken. |

When seq has moved, the primary's `CommitReporter` writes its last commit, at most once a second. It pauses ten times as long as the last write took, up to 10 s, since the node's other calls share that session.
A candidate whose evidence rests on restarted nodes reads it, and is in doubt if the old primary lacks that record.

Any value is a true commit, which the primary had synced. So a late, lost or old value can hide a loss, and cannot raise a false doubt. That is why it needs no compare-and-set, and why 0.4.0 may ignore it.
Partitions write none: the primary's rounds show their old disks.

**Cost.** One write a second at the coordinators while batches come, and one more read in a takeover after a power cut. Seq also jumps if only the primary's disk is old after a power cut, though the standbys may have everything.

**Tests.** `norIfEveryDiskIsOld`, in `LastCopyTest` and `LastCopyOfARoundTest`, with the weakening `NO_DOUBT_FOR_A_DISK_OLDER_THAN_THE_NOTED_COMMIT`. The scenarios that need a takeover without doubt now refuse these writes.

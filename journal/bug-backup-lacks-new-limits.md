# A backup from a replica that lagged had the old limits

**Open. No fix has been tried.**

**Found by** the model tester of the operator's tools, in 2 runs of 2. A replica on a slow link waited for a merge's file. `set --keep-deletes 72h` succeeded, a backup began 8 s later, and its restore had 24 hours.

**Cause.** `HeldBackups.start` waits with a `fresh` read, which compares seqs, and a change of the limits takes none. By reading, a remembered refusal and the start or the cancelling of a re-index are missed alike.

**To try.** The answer to `AskLatest` could name the committed position too, and a backup wait for that. `reindex-reported-early` has the same root.

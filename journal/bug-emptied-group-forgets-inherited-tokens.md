# A restored cluster whose primary's group was emptied calls inherited writes lost

**Open, with no attempt yet.** Found by a model that tested the fixes of recovery, in three runs of three. Nothing is lost.

**How it shows.** After `recover --new-cluster --give-up last-keys`, the token of an intact write from before the restore gets `write_lost` in the primary's group, and 200 elsewhere.

**Cause, by reading.** A log has the epochs of inherited seqs among its own terms, and an alignment carries only the terms of the rounds. It should carry both.

# A recovery dropped the records past a commit limit, or failed on them

**Found by** the simulator, in `cluster` seeds 1069, 6540 and 6386. The [commit limit](restart-before-quota-takeover.md) brought both faults, so no release has them.

**How it showed.** A forced recovery ended with "n1 is back, with a log that ends at 1:28", though n1 had never left. In 6386 every takeover stalled.

**Cause.** A fenced node reported its log up to its limit, and a polled one reported all of it.

- A forced epoch adopted the shorter log, and then took the longer for a node that had returned. Sent to the holder itself, or with `--new-cluster`, the recovery succeeded and dropped the records. That could lose a committed write, since a later primary may have committed them from a standby that is now gone.
- A log that was set aside counts as empty once a usable one goes as far. By the poll one did, and by the fence none did.

**Fix.** Under a forced claim, or a new cluster's first, a node reports its whole log. A candidate also counts its whole log if only that covers one which was set aside.
Having the forced epoch overlook those records would have passed the first two seeds, and kept the loss.

**Tests.** All three cases of `RecoveryPastCommitLimitTest` fail without the fix. 6386 was at first kept only as a seed. Later changes led it elsewhere, and it passed without the fix. A fourth case took its place, and stalls without the fix as the seed did.

**Cost.** In these cases a batch that fits no standby's quota is kept, as it was before there was a limit. Nothing then commits until a quota is raised.

# A best-effort backup had a batch without its key

**Open. Found by** a model that tested the operator's tools.

**How it shows.** With partitions, only a node that was behind is left of the primary's group. The restored backup has a sale and honours its token. The sale's repeat takes the stock from 9 to 8.

**Cause.** Idempotency keys are kept by the primary's group alone, so no copy of that key survives.

**Why it stays.** Dropping the batch would lose an acknowledged write, and refusing every unknown key would refuse new writes. A fix needs the keys in the partitions' logs too, which is a new design. No code was tried.
`settle` does not call such a batch unapplied, and `take`, `verify` and `restore` now say that a repeat may apply twice. That is a report, and no fix.

**Test.** `known-issues/run best-effort-lacks-keys`.

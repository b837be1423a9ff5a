# Two releases answer one search differently

**Not fixed**, but for the cursor, which is [refused](bug-foreign-cursor-taken.md). A fix was tried and undone.

**Found** as a caveat in the manual, and shown by the operator tester, a model.

**How it shows.** During the upgrade from 0.1.0, `most` with a filter finds 4 listings on an old node and none on a new one, at one snapshot. The old node's cursor got an empty page.

**Cause.** 0.1.0 gives up words by the count of matches within the filters. Later releases count among all listings, from the moment that a node is upgraded.

**What was tried.** A node counted within the filters for as long as the snapshot's formats were those of 0.1.0. The tester's script then held. But 5 of 150 seeds of the simulator failed `ONE_PREFIX`, since the oracle knows
one rule. It could not simply be taught the other: the rise of the formats takes no seq, so the answer at one snapshot changed at the rise. The seeds that had been run before it was committed were of a build without the rule.

**What should work.** Let the rise from log format 1 take a seq, and give the oracle the rule by seq. Tying the rule to analysis 1 would only move the fault, since `7a438ea` counts among all listings under
analysis 1 too. Other mends to how a query is read or scored differ between releases in the same way.

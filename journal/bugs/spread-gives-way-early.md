# `spread` gave one seller the whole page

**Found by** a model, working as a tester of 0.6.0. The manual admitted it.

**How it showed.** With `"max": 3`, a seller who held the first 2,000 matches got every place, though 30 others matched.

**Cause.** Only the first 200 hits were rearranged.

**Fix.** `depth` now counts the places that are capped, and their hits come from however far down. [Reading on](../reading-on.md) has the design and the cost.

**Test.** Three tests of `ReadingOnTest`, and the oracle's random searches.

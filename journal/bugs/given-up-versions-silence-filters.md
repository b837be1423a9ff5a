# Giving up one file of versions silences the filters in the others

**Found by** a model that tested the operator's tools of 0.6.0.

After `recover --give-up` of one file, an export still listed a filter of another, but an older put passed it.

**Cause.** Filters are reached through a trie, whose branches are rewritten by each newer filter. The lost file had the only live root.

**Fix.** A salvage makes all branches again from the filters' own rows, as one further part of the state that it installs (`FilterRepair`).
A repair by the next leader would need a durable mark, since a missing inner branch looks like one that never was.

**Cost.** A salvage reads the id of every row of versions once.

**Test.** `DeletedFiltersTest.givingUpOneFileOfVersionsLeavesTheFiltersOfTheOthers`, which loses the root and an inner branch.

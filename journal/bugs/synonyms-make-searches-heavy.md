# With many synonyms, a gatherer took every search for heavy

**Found** by a model that tested 0.4.0. With 400 rules, 34 of 47 plain searches on a node of the primary's group were shed beside deep pages.

**Cause.** A search is heavy until its node has read the rules. Only running a search read them, and such a node runs none.

**Fix.** Parsing a search reads them, which both paths do.

**Test.** `GatheredLimitsTest.manySynonymsMakeOnlyTheFirstSearchHeavy`.

**Cost.** Such a node now holds the table too. A partition's node that is first asked by a gatherer which has read the rules reads them on a thread for asks, once for each change.

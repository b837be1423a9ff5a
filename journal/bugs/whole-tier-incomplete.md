# The first tier left out listings that have the whole word

**Fixed under analysis 3.** A cluster with analysis 2 has the old order until it is re-indexed.

**Found by** the answers tester, a model.

**How it showed.** `TN-450` put the listing with that id behind every "Refill kit for TN-450". `dress 10-12` put "Dress hangers, 10 pack, 12 inch" first. With `prefix`, every "couch" came before the most popular "settee".

**Causes.** The tier looked up one literal word, and knew nothing of ids, synonyms, stems or spellings. And a query asked for `1012`, which no listing stores, so that the tier was empty for its other codes too.

**Fix.** The tier is made of `Forms`, as the exact one is: the word, the named listing, and each alternative that covers all of the code or word. Synonyms of a phrase that is only begun are left out, as completions are.
Analysis 3 stores a short numeric code with its link. `Codes` asks only for a word that the query's own text would be stored under, so no code can empty the tier.

**Why not under analysis 2.** Nodes of `7a438ea` share its snapshots during an upgrade. Each search box with synonyms would get two orders for one snapshot, and cursors would have to be refused between the releases.
A re-index comes at one seq, after the last old node has gone, and ends the cursors that it would spoil.

**A trap.** A `words` rule gives a phrase as a synonym of itself, which would make "T Rex shirt" whole for `t-shirt`. The query's own words do not count.

**Tests.** Ten of the eleven cases of `SpellingTest.whateverCountsAsAWholeCodeOrWordComesFirst` failed before. The oracle has the rule too.

**Cost.** One more stored word for each short numeric code, and one analysis of each code of a query. Not measured.

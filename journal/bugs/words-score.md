# Parts of a relevance score were miscounted

**Found by** the answers tester and the tester who played a new user, both models.

**How it showed.** "Oven door" had 0.833 of the `words` of `WW90T554DAW door`, "Leather case" 0.75 of `case for the ipad`, and an exact match of `👍` had 0.

**Cause.** The words that a listing lacks were counted as they are matched, and taken from a count of the query's runs of letters and digits.

**Fix.** Both are counted as they are matched. Three faults beside it are mended too. A title is compared without its HTML. `headline` is 1 for a title with a typo, even if the description has the word exactly.
And a value that does not fit its field is neither scored nor highlighted, as it is not indexed.

**Tests.** Eight cases of `RelevanceTest.aPartOfAScoreIsWhatTheManualSays` failed before. The oracle had copied the mistake, and has the right count. `OperationsTest.aMisfitHasNoTextToScoreOrMark` has the value that does not fit.

**Cost.** Scores differ from those of earlier releases, under every analysis. The releases refuse each other's cursors for `relevance` [already](foreign-cursor-taken.md). Speed and recall were not measured again.

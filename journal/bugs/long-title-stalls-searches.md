# One long title stalled searches by relevance

**Found by** the guards tester, a model.

**How it showed.** With one title of 810 kB in the window, searches by relevance took up to 13 s, and 16 clients got under 200 answers in 20 s.

**Cause.** `HeadlineMatcher` folded and split the whole headline of each listing in the window, at each search, with no checkpoint inside a listing.

**Fix.** It reads the first 10,000 characters of a listing's headline, over all its fields and values, so that many short values are bounded too. A checkpoint alone would have spared
the other searches, but left every search that meets the listing slow. Matching is unchanged, and so are `words` and `headline` in the score.

**Tests.** `RelevanceTest.onlyTheStartOfAVastHeadlineIsScored` failed before. In the tester's script 2,991 searches were answered, the slowest in 0.9 s on a busy machine; its control had 3,164.

**Cost.** A word past that point adds nothing to four parts of the score. So during an upgrade two nodes may order such a listing differently, and they
[refuse each other's cursors](foreign-cursor-taken.md) for `relevance`.

# A facet's `q` missed values that a search finds

**Found by** two models, working as testers of 0.6.0.

**How it showed.** `10,0` did not list "10,000 mAh" (`facet-q-in-number`), nor `longhi` "De'Longhi" (`facet-word-after-apostrophe`).

**Cause.** `WordStarts` folded both sides itself, and looked for substrings.

**Fix.** Each typed word is parsed as a search with `prefix` is, and the value is analysed as a listing's text is.

**Three wrong turns.** A model that tested this fix found that the keyword `P&amp;G` was read as HTML. `batteri` at first missed "Batteries", which is stored as "battery". The search mends that in its planner, with `Plurals.hiddenCompletions`. And the sieve below at first lost `µF`, which a query spells "uf".

| ns for a value of 16 characters, one thread on a busy machine | ASCII | with an accent |
| --- | --- | --- |
| 0.6.0 | 263 | 620 |
| Analysing every value | 1,621 | 3,998 |
| **Only those that have the first two typed letters** | 655 | 1,483 |

So such a facet takes 2.5 times as long for each value that it has counted. Other facets are as before.

**Test.** `WordStartsTest`. Once, each of 714,186 pieces of 6,000 titles of WANDS, from the start of a word, found its title, before and after.

# A start that was cut inside a size's fraction missed its title

**Found by** a tester of the fixes, a model. It came with analysis 3.

**How it showed.** With `prefix`, `1"x3/1` missed `1"x3/16m hose`.

**Cause.** Analysis 3 keeps a fraction in a size whole. `3/1` is no fraction, so the query had the words `x3` and `1`, and the rule for half a fraction did not look behind an `x`.

**Fix.** `QueryStarts` lets the two pieces together be the start of a word.

**Tests.** Three rows of `spellings-3.txt` failed before.

**Cost.** One more start for such a query.

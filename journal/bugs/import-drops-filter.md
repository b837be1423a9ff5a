# An export drops a filter whose field has changed its type

**Found by** a model that read 0.6.0's journal, where [it was noted](filter-dies-with-its-integer.md), and reproduced it.

**Cause.** The export and `restore_filter` both read a stored filter by the present schema.

**Fix.** They read it as it is stored. Looking for the same mistake, we found that a filter also died in its own cluster when a keyword became text or an integer, or an integer or a boolean became a keyword.
A put's values are now offered in both spellings, 11 and "11".

**A wrong guess.** Offering both always doubled the look-ups for numeric keywords, and a test of their limit failed. The root now says for which kind of value each field is asked.

**Tests.** `DeletedFiltersTest.aFilterOfAnEarlierTypeCanBeRestored`. Two lines that `restore_filter` used to refuse, for their field's type, are valid now.

A tester, which was a model, found the case of a keyword that becomes text independently, as `reindex-silences-filter`.

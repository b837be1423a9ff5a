# Synonyms applied where they should not, and not where they should

**Found by** the testers of answers and of search, both models.

**How it showed.** Under carpet/rug, `car for pets` and the start `car p` found rugs, as exact matches. `sportscar` missed the rule for "sports car". `slip on shoes` missed the rule for "slip on".

**Cause.** A phrase's key was its words run together after stop words were dropped and plurals folded. That lost three things: where the words ended, the inner plurals, and the stop words.

**Fix.** A parsed query keeps every word as it was typed (`TypedWord`). A `Phrase` is the words run together, and the offsets at which they were apart. A query's run meets a rule if the letters are the same and each of its
breaks is one of the rule's. A hyphen, a space beside a digit and the joint of a listed compound need no break in the rule, since the manual says that they make no difference. Both sides are read with and without stop words,
and with inner words as typed and in the singular. No stored word changes, so this holds under analysis 2 too.

**Tests.** The rows "A rule applies where its own words end" of `spellings.txt`, which failed before. The oracle had the same mistake, having been written from the same idea. It has the new rule by its own code, and
`SpellingCataloguesTest` has such phrases.

**Cost.** A phrase has up to four keys where it had one, and a query makes up to four times as many look-ups. Not measured. `bird bath` does not get the synonyms of a rule for `birdbath`, which it did by the same accident.

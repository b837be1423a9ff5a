# A start missed a word that starts with it

**Found by** the tester of search and the tester who played a new user, both models.

**How it showed.** With `prefix`, `me` missed "Men's jacket", `hoodi` the synonyms of "hoodie", a copied `255,128,0` its own listing, `wi-f` "WiFi", and `3/1` `3/16"`.

**Causes.** Only the singular is stored, and plurals were tried only from four letters, and never for synonyms. A half-grouped number replaced the query's text, and so its other reading. A start could stand only for the last word.

**Fix.** A query has `completions`: starts that stand for several of its last words, beside their plain reading. Synonyms try the singulars that a start hides. Both hold under analysis 2.
Analysis 3 also stores a marker such as `mic~0` for a plural whose first three letters its singular lacks, and `1/35` whole.

**Not taken.** Trying plurals from the first letter needs no stored word, but `tee` would find "tooth", and the manual rules that out.

**Tests.** The rows on starts in `spellings.txt` and `spellings-3.txt`, and the oracle in `SpellingCataloguesTest`.

**Cost.** One more word for listings with "men", "feet" and the like. An unfinished code looks up to three more starts. Not measured.

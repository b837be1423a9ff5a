# `thé vert` found everything green

**Found by** the tester who played a new user, and the tester of answers, both models.

**How it showed.** `thé`, Vietnamese `thẻ`, Turkish `ön` and Norwegian `fôr` were left out of `q`. And `fudna de sillon` with `typos` found nothing, though `sillon de fudna` did.

**Causes.** The list was asked about the folded word. And a stop word of another language was given up by letting the first other word stand in for it, but only in its literal form.

**Fix.** `StopWords` asks about the word with its accents, and the lists have `für`, `för` and `için` both ways. The stand-in is the other word's whole `QueryTerm`: its starts, synonyms, guesses and typos.
Both hold under analysis 2.

**Tests.** Two groups of rows in `spellings.txt`, which failed before, and the oracle in `SpellingCataloguesTest`.

**Cost.** A query that is not ASCII is cut into words twice. Not measured.

# Some letters were not words, and some ids found nothing

**Found by** the tester who played a new user, a model.

**How it showed.** `𰻞`, `〆` and newer Arabic letters found nothing, and `〆切` found "切手". The ids `ＡＢ１２３`, `-----` and, with `prefix`, `1,250,5` missed their listings.

**Causes.** Lucene's tokenizer has tables of Unicode 12.1. The test for an id knew only ASCII digits, ran on text that had been rewritten, and was skipped if `q` had no word.

**Fix.** The tokenizer is shown a known letter of the same kind and length in place of each letter, and the pieces are cut from the real text. That is part of analysis 3.
Ids are read from `q` as it was sent, and one with no word gets a word that no text has. That holds under analysis 2 too.

**Tests.** Rows of `spellings-3.txt`, and `SpellingTest.anIdFindsItsListingWhateverItHolds`.

**Cost.** One more copy of each stretch that is not ASCII. Not measured.

# A phrase could not start after an elided article

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** `olive vierge` missed "Huile d'olive vierge".

**Cause.** The apostrophe was dropped, which made the token `dolive`.

**Fix.** A word is divided at an apostrophe, as in the index. A phrase may start there, and may join the two sides, so `loreal paris` still finds "L'Oréal Paris".

**Test.** `GuessesTest` has the case under `filter`, `exclude`, `$not`, `if`, `delete_where`, quotes and a minus sign. `PhrasePropertiesTest` has random ones.

**Cost.** In scores, `oreal` is now a whole word of "L'Oréal" and `loreal` is not, just as with "Wi-Fi".

**What failed.** Taking the apostrophe for any other break would let `vitamine d` delete "vitamine d'origine". So a seam has one rule for starting and one for ending.

# A split word was stemmed after its English plural was folded

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** `weinglas` missed "Gläser für Wein". Joins had the same fault, so `ohr glas` missed "Ohrgläser". And `funkmaus` found "Funk Mauer".

**Cause.** A guess held only folded words, so the stemmer was given `gla`, `foly` and `mau`.

**Fix.** A guess keeps its words as typed until `WordGuesses.inEachForm` gives each its singular and its stems. Until the formats rise, the singular is stemmed as in 0.4.0.

**Test.** `ComposedWordsTest`.

**Cost.** See [the first half's fix](split-misses-compound.md). The wrong form happened to take the s off `kameras`, which [the parts' plurals](part-loses-plural.md) now do on purpose.

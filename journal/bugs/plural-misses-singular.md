# Regular nouns missed their plurals

**Found by** a model, working as a tester of 0.6.0, in Polish, Ukrainian, Greek and Romanian.

**Cause.** A stemmer takes a noun's own end for an ending, as in "zapach" and "альбом", or knows no plural of a class, as of Greek nouns in -μα and Romanian ones in -uri.

**Fix.** Analysis 7 adds further stems, `NounRoots`. Trying other languages showed the same fault in six more, and worst in Russian.

| pairs that miss each other | analysis 6 | analysis 7 |
| --- | --- | --- |
| Polish, Ukrainian, Greek and Romanian, from which the rules were made | 117 of 282 | 12 |
| Further pairs of those four, written afterwards | 39 of 137 | 4, and 2 once two rules were widened |
| Russian, Czech, Serbian, Bulgarian, Lithuanian and Catalan, from which their rules were made | 39 of 110 | 2 |

A model chose the pairs, many of them for being likely to fail, and no speaker has checked them. Those that still miss change their stem, as "pies" and "psy" or "masă" and "mese" do.

**Dropped.** Taking all final vowels off a Romanian word would join "sacou" (jacket) to "sac" (bag), and "stilou" to "stil". Taking "-ale" off, for "pijamale", would join "locale" to "loc".

**Test.** `SpellingTest.andPairsByThoseOfAnalysis7`. The rows of earlier analyses now run under 7 too.

**Cost.** A re-index. A Romanian word has a second stem where that differs, and words of the other languages only if they end so. Neither the time nor the size was measured.

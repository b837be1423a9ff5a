# A minus sign after "OG" excluded nothing

**Found by** the model that tested the fix of [`minus-in-copied-title-again`](minus-in-copied-title-again.md), which caused it. `jordan 1 retro high og -kids` put the unwanted listing first.

**Cause.** Danish "og" and Finnish "tai" were joiners in every shop.

**Fix.** They count only if the schema has their language.

**Test.** `WordsByFieldTest.aHyphenThatStandsForTheStartOfACompoundIsText`. The script holds. **Cost.** A shop that names no language does not get them.

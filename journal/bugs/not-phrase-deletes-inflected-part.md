# A write by `$not` of the phrase `sofas` deleted "Ecksofa"

**Found by** the model that tested the fixes of compounds.

**Cause.** The index had learnt the plurals of parts, but a phrase was still looked for in a compound just as it was typed.

**Fix.** Both sides are compared with their plurals and umlauts written either way.

**Test.** Five rows of the table of phrases in `GuessesTest`.

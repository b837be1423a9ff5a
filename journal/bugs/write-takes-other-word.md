# A write by words takes another word, number or sign

**Found by** two models that tested 0.6.0, as `write-takes-other-stem`, `write-takes-other-number` and `write-takes-other-sign`.

`delete_where` by Indonesian `meja` (table) deleted "Kemeja" (shirt), `100-2000` deleted "1,002,000", and `A` deleted "grade A-". No fault was needed.

**Cause.** A write took whatever the analysis finds, less a list of known guesses.

**Fix.** It takes only the words as they were typed, and counts what it spares. [typed-words.md](../typed-words.md) has the design, the cost, and what a tester found in the first fix.

**Tests.** `TypedWordsTest`: a seeded property over every language and over codes, against `NaiveTypedWords`, and the testers' pairs. `MixedReleasesTest` for the wait in an upgrade, and for a repeat's count.

# A split word's first half was not looked for in compounds

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** `damenjacke` missed "Damenlederjacke", which `damen jacke` finds.

**Cause.** The parts of a compound are stored only as stems, and the first half was asked for only as written.

**Fix.** With German, a first half that is long enough for a part also counts by its stems. That holds too while the word is half typed, and beside a synonym of the second half. It begins at the rise of the formats.

**Test.** `ComposedWordsTest`.

**Cost.** Each of the 13,086 words of Shopify's German categories was made a listing, and searched for on a real cluster with analysis 4. This fix, [the parts' plurals](part-loses-plural.md)
and [the stems as typed](split-stems-wrong-form.md) together took the hits from 48,572 to 49,837, and lost none. By a model's reading of 100 new ones, about 85 have the word or both its halves,
though some mean another thing, as "Tischwäsche" does for `waschtisch`. The rest are chance, such as "Spielautomaten" for `autos`. Splits rank after exact matches.
Each cut of a word is now stemmed. The searches took 18.7 s before and 20.4 s after, in one run each on a busy machine.

**Not taken.** Stems of every language for the first half would multiply the guesses by the number of languages, and only German stores parts.

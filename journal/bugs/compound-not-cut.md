# Some German compounds were never cut

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** `stuhl` missed "Klappstuhl", `matte` "Rutschmatte", and `vlies` "Unkrautvlies".

**Cause.** The consonants that may end and start a word were lists with gaps. The guard against adjectives in -tisch went by two letters, and so also ruled out "Massagetisch" and "Laptoptisch".

**Fix.** `GermanCuts.FIFTH` goes by how a syllable is built, in loanwords too. It changes stored words, so it is analysis 5, and a cluster has the bug until it is re-indexed.
A query could have found the last part among the ends of stored words, but only by reading every segment's whole dictionary.

**Measure.** Shopify's German categories have 13,086 words. Each of the 12,830 with 4 to 34 letters was joined to "korb" and to "stuhl", to see whether the seam is cut. Each word was also made a listing, and searched for on a real cluster.

| | analysis 4 | first try | analysis 5 |
| --- | --- | --- | --- |
| Words that cannot be a first part | 53 | 18 | 18 |
| Words that cannot be a last part | 73 | 33 | 33 |
| Hits gained, with none lost | | 326 | 216 |
| Stored words | 141,878 | +4.7% | +2.2% |

By a model's reading, about 120 of the 216 are true parts. The rest are chance, such as "Kupplungen" for `lungen`. What is still not cut is mostly abbreviations and words with French accents, and also "Dirndl" and "Urnen".
Analyses 3 and 4 give these words just what they gave before.

**Test.** `SpellingTest.analysis5CutsWhereverASyllableMayEnd`, which also shows that analysis 4 misses each. All earlier rows run under analysis 5 too.

**Cost.** Those stored words, and a re-index. The preset's nDCG@10 on WANDS, which has no German, stays 0.748, and no page is empty.

**What failed.** The first try allowed any stop before sch, th and sh before a vowel, and a cut between sc and h. Then `halter` found "Dimmerschalter", `lauf` "Handschlaufen" and `ösen` "Reithosen".

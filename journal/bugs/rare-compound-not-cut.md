# A compound was not cut after a rare cluster of letters

**Found by** the model that fixed [`compound-not-cut`](compound-not-cut.md), which measured what was left. `bluse` missed "Dirndlbluse".

**Cause.** A word was cut only where a German syllable may end, and `rndl` is not among those endings. Nor are abbreviations. An é was no vowel, and "urnen" passed for an ending, as "erinnen" is.

**Fix.** More endings in the list would leave the next one out. So consonants that no two syllables could share are taken to hold a seam, and are cut before each possible start (`GermanCuts.isInOddCluster`).
An ordinary word has no such cluster, and gets no new part. Analysis 5 is not released, so it is changed in place.

**Measure.** The 13,026 words of 3 to 34 letters in Shopify's German categories, each joined to "korb" and to "stuhl".

| | before | after |
| --- | --- | --- |
| Words that cannot be a first part | 53 | 0 |
| Words that cannot be a last part | 33 | 26 |
| Parts of the words themselves | 130,729 | 130,757 |

The 26 are abbreviations such as WLAN, which German joins with a hyphen, and a few foreign words. Nothing in "Stuhlpdas" shows where to cut, since `lp` ends a syllable and `das` starts one.

**Test.** Nine rows of `SpellingTest.analysis5CutsWhereverASyllableMayEnd`, which fail without it. The script holds.

**Cost.** 28 more parts in 13,026 words.

**Wrong guesses.** The first rows expected `dvd` to find "DVDregal", but a part needs four letters. "Plösslokular" is still not cut: allowing any vowel after an odd cluster would find `egal` in "DVDregal".

# A suggestion had a word that no listing has

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** With only "Red steel kettle", `stainles ket` suggested "stainles kettle". In a part of WANDS, 683 of 2,943 suggestions found nothing.

**Cause.** Hits were compared by how they spell each word. When none had a word, they all agreed on it.

**Fix.** Each distinct suggestion is planned as a search for all its words, and a hit makes it only if that search would find the hit. Each partition can tell that alone.

**Test.** `SuggestionsTest.noSuggestionHasAWordThatItsListingLacks`, with one partition and three.

**Cost.** One more plan for each distinct suggestion of a page.

**What failed.** Requiring each typed word of the hit is not enough. "Airfryer frame" has both words of `air fr`, and suggested "air frame". Nor is `c++` or an emoji among the words that are compared.

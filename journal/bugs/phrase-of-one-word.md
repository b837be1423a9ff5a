# A phrase of one word selected listings that lack it

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** `delete_where` with the phrase `wallpaper` deleted "Wall art, printed on paper". With a language, `used` deleted "easy to use".

**Cause.** To save reading the text, a phrase of one token became `words`, with its stems and its halves anywhere.

**Fix.** Every phrase is read against the text, and its candidates come from no stems. Halves count side by side, across a link or, for the listed compounds, a space.

**Test.** `GuessesTest` has the case under `filter`, `exclude`, `$not`, `if`, `delete_where`, quotes and a minus sign. `PhrasePropertiesTest` has random ones.

**Cost.** See [guesses](../guesses.md).

**What failed.** The first design folded the plural of halves after joining them, as the index does. That makes "Model-S" the plural of "model".

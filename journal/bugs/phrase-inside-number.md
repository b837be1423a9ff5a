# A phrase matched a piece of a number

**Found by.** A model that tested 0.4.0 against its manual.

**How it showed.** `5 mm` selected "2.5 mm, 5 pack", `2 inch` "1/2 inch, 2 pack", and `s24+ case` "S24 case, S24+ film".

**Cause.** Phrases had a tokenizer that cut at every point, slash and sign. The index vouched for the words, but anywhere in the listing.

**Fix.** `Tokens` divides the pieces that the index is made from, so a decimal is whole and a sign is a token. Each seam says whether a phrase may start or end there, and that of a fraction does not let it.

**Test.** `GuessesTest` has the case under `filter`, `exclude`, `$not`, `if`, `delete_where`, quotes and a minus sign. `PhrasePropertiesTest` has random ones.

**Cost.** See [guesses](../guesses.md).

**What failed.** At first `1/2 inch` still deleted "1 1/2 inch", since a span copied from one space to another must be found. A model that tested the fix objected. Such a match is now shown, but hides and changes nothing.

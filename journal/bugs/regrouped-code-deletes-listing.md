# A write by `words` took one date for another

**Found by** a model that tested analysis 6 with dry runs on a real cluster, before its release.

**How it showed.** `delete_where` with `{"words": "11/1/2024"}` selected "1/11/2024". `1250-1350` selected "12.50-13.50", and `M8-12345` "M81-2345". In Arabic text `5kg` selected "2٫5 kg", and `2.5` selected "-2٫5". In a field of the language `ar`, `ردة` selected "وردة" (rose). `exclude` hid the same listings.

**Cause.** Both sides have each run of groups as one word, without its hyphens, points and slashes. `CertainWords` distrusted that word only if the listing's groups were parted by spaces. And its tests of a number's pieces and sign did not know the Arabic point. It distrusted what is left of an Arabic word, but not the stem, from which Lucene also takes the first letters.

**Fix.** A listing's joined word is a guess if it hides where two digits were parted, and either side's is one if it drops a point or a slash. An unbroken code still selects its grouped form by the rules of phrases. Those now read the Arabic point and comma. An Arabic stem is a guess.

**Test.** Ten rows of `FieldLanguagesTest.aPartOrAJoinFindsAListingButDoesNotHideIt` failed before.

**What is left.** As in analysis 5, `105115` selects "10.5/11.5", and `100-2000` selects "1,002,000".

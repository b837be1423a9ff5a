# More pasted titles ruled out their own listings

**Found by** a model, working as a tester: "Gartentische u. -stühle", and the same in Dutch, Swedish, Danish and Finnish.

**Cause.** The first fix knew four joiners.

**Fix.** It knows more of German, a slash, and "and" and "or" of the others [if the schema has their language](minus-after-og-is-a-word.md).

**Test.** `WordsByFieldTest.aHyphenThatStandsForTheStartOfACompoundIsText`, which fails without it. The script's schema has no language, so it still misses its Dutch and Nordic titles, and [one that has no joiner](minus-in-finnish-title.md).

**Cost.** A minus sign right after those words excludes nothing.

# More pasted titles ruled out their own listings

**Found by** a model, working as a tester: "Gartentische u. -stühle", and the same in Dutch, Swedish, Danish and Finnish.

**Cause.** The first fix knew four joiners.

**Fix.** It knows "and" and "or" of each supported language that writes so, and a slash. Dutch `of` is left out, since it is English too.

**Test.** `WordsByFieldTest.aHyphenThatStandsForTheStartOfACompoundIsText`, which fails without it. The script now misses only [one title of eight](bug-minus-in-finnish-title.md).

**Cost.** A minus sign right after those words excludes nothing.

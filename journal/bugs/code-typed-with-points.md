# An article number that was typed with points missed its listing

**Found by** a model, working as a tester of 0.6.0.

**How it showed.** `803.607.04` did not find "80360704", though `803-607-04` did.

**Cause.** Points between digits do not part a word, and `GroupedCodes` joined only two words or more.

**Fix.** One word with points is a code too, unless it reads as thousands or as a price. The query's side needs no re-index under analysis 6. Analysis 7 also stores it so, which matters for a single point, as in "1234.5678".
Such a join drops a point, so it is a guess, and rules no listing out.

**Test.** `SpellingTest`, in `pairs-7.txt` and `analysis6KeepsItsStoredWordsAndFindsACodeThatIsTypedWithPoints`.

**Cost.** One more list for such a query. A date with points may now find another with the same digits, as one with slashes does.

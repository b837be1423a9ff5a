# With a language, `words` took a piece of a word for the word

**Found by** a model, working as a tester. `delete_where` with the words `Hemd Größe M` deleted "H&M Hemd Größe XL", and `C` deleted "C++".

**Cause.** `CertainWords` took a listing's stems from the index's own splitter, which drops symbols, and no stem was ever in doubt. So a second tokenizer had survived.

**Fix.** It stems only the `Tokens` that are surely whole words. The same goes for the request: Turkish gave "L'Oréal" the stem of the size L.

**Test.** Four rows of `GuessesTest.wordsTakeAGuessOnlyToShowOrSpare`, which fail without it. The script holds.

**Cost.** A Turkish name with a suffix after its apostrophe is now a guess for the bare name, and so selects nothing in a write.

**Left.** Lucene's Finnish stemmer gives `mm` the stem of "M". Stems count for `words`, as the manual says.

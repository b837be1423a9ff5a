# A phrase matched the last digits of a number with grouped thousands

**Found by** a model, working as a tester. The phrase `500 W` deleted "1 500 W" as French number formats write it, with a no-break space, and the Swiss "1'500 W".

**Cause.** Folding makes all spaces alike before the tokens are cut, and the apostrophe was read as feet.

**Fix.** Those separators are marked before folding, and give the seam of a mixed number: it may show a listing, and never hides or changes one.

**A plain space stays a space.** Doubting it would stop `iPhone 13` from selecting "iPhone 13 128 GB". Doubting only round groups would still lose "Size 10 100% cotton".

**Test.** Four rows of `GuessesTest.aPhraseNeedsTheWordsThemselves` fail without it. The script holds.

**Cost.** One more pattern is run over each text that a phrase checks. That was not timed.

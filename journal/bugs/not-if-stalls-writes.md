# A batch of `if`s with `$not` of German words held up other writes

**Found by** the model that tested the fix of [`not-selects-other-spelling`](not-selects-other-spelling.md), which caused it. Beside 10,000 such lines another client's put waited 7 s, and with 0.4.0 one second.

**Cause.** `TextPattern.hasWords` stemmed both halves of every cut of every word, anew for each listing.

**Fix.** It guesses only at a word that the listing lacks, stops at the first that no guess supplies, and stems a second half only if the listing has the first. So a miss costs one word's cuts, however long the condition is.

**Test.** `TextPatternTest.aConditionThatFailsAtItsFirstWordStemsNoOther` compares what the two ways allocate, and fails without the fix. In the script the put waited 3.1 s, on a machine with three times more work than cores. 0.4.0 was not run beside it.

**What lost.** Guessing while the batch is parsed: a builder parses within its vote. Counting guesses towards the batch's limit of work would have refused ordinary writes by filter.

**Left.** The analysis of each listing's text, once for each condition on words, still counts as a fixed cost, as in 0.4.0.

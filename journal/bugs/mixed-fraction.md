# `1/2"` put `1-1/2"` first

**Found by** a model, working as a tester from other people's reports. `1"` likewise put `1 1/4"` first.

**Cause.** Both pieces of a mixed number are exact words, so rank decided. They must stay words: "Pack of 10 1/2" elbows" may be two numbers, and any words copied from a listing find it.

**Options.**

| option | outcome |
| --- | --- |
| Store the pieces as guesses | Dropped on reading. Every number in a query would have a guess to look up, and `words` would lose its lists. |
| Store them as outside the headline | Dropped. It costs a search nothing, but conditions on a title read that bit, so `$not` would stop sparing them. |
| Mark the pieces, and put marked listings last | Dropped. Every query with a number would be split in two tiers, or partitions would disagree on a hit's key. |
| Mark the measures that stand whole | Chosen. It uses the tier that codes such as `tn-450` have. |

Analysis 6 stores `=1/2`, `=1-1/2` or `=1inch` for a fraction, a mixed number, and a number of up to two digits with an imperial unit, however each is spelt. Only a query with such a measure pays, as one with a code does.
It then loses the tier of its unfinished word, as that does too. A bare number has no mark, so `best_match` does not tell size 7 from 7 1/2.

For `relevance`, a mixed number is now one token, under every analysis.

**What failed.** The token alone was not enough. For `1 inch`, "1¼ inch" has the word "inch" and "1in" has not, so popularity still decided. An exact match now earns `headline` only if its measures are whole.
The first version also marked the "2 cups" of "2 1/2 cups", and read "#8 1/2" as eight and a half. And "1-½" was no mixed number even to writes, since folding puts a space into it.

**Cost.** WANDS's listings get 0.1% more words. Of its 480 queries, 20 now have the tier, against 6. Reading a query took 3.5 µs against 3.3, on a busy machine; whole searches were not timed.
The preset's nDCG@10 is 0.751, and 0.752 with the designed schema, as without this change, and no page is empty.

**Tests.** `MixedNumbersTest`, all 16 rows of which failed before, each in `best_match`, with `prefix` and under the preset.

## Other ways to write it

A model, working as a tester, found that `1/2"` still deleted the pipe thread `G1 1/2"`, the French `1"1/2`, and `1 - 1/2"`. The first two are now mixed numbers, for writes and for ranking.
The third is as often "Pack of 2 - 1/2" elbows", so a write spares it and ranking takes it for two numbers. Rows of `GuessesTest` and `MixedNumbersTest` failed before.

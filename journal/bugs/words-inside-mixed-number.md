# `words` took the fraction of a mixed number for a number

**Found by** a model, working as a tester. `delete_where` with the words `1/2 inch valve` deleted "Ball valve 1½ inch".

**Cause.** A word with a symbol was never checked for being a part. That was not all: the index has `1/2inch` for `2-1/2"`, those letters are nowhere in the text, and so they passed for another spelling.

**Fix.** The exception for symbols is gone. A quantity that the text spells otherwise is in doubt if its number is.

**Test.** Five rows of `GuessesTest.wordsTakeAGuessOnlyToShowOrSpare` fail without it, and five more guard what must still match. The script holds.

**Wrong guess.** Checking the number in any word lost "S24 Plus" for `s24+`, whose index word is `24+`.

**Cost.** None measured.

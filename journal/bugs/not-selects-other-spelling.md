# A write by `$not` of a word selected its other spelling

**Found by.** A model that tested the fixes of [guesses](../guesses.md).

**How it showed.** `delete_where` with `$not` of the word `barstool` deleted "Bar stool". So did the phrase, and `bar stool` deleted "Barstool".

**Cause.** A listing was spared only by the guesses that `words` takes in a search. Joined and split words are guesses of `q` alone, but for 130 listed compounds.

**Fix.** A condition that spares takes every join and split of `q`, in any of its fields. A phrase's halves across a space are a guess, where they were nothing.
They are not certain, or `carpet` would delete "Car pet seat". Searches are as they were: `$not` there still shows "Bar stool", since a guess rules nothing out.

**Test.** `GuessesTest.aJoinedOrSplitWordOnlySpares`, and four rows for phrases. Twelve cases failed before.

**Cost.** Such a write leaves more: `$not` of the word `carpet` spares "Pet seat for the car". The splits are made again for each segment and each text that is read. That was not timed.

**What failed.** The first version kept the splits in the condition, where they counted towards a batch's 100,000 values. A batch of many `if`s that used to fit would have been refused.

# `export --since` refuses the token of a whole export over HTTP

**Found by** a model that tested the feed, before its release.

The command got 400 for the token of a plain export over HTTP or from Java, and they for the command's, although no filter differed.

**Cause.** The token's hash took in every member but `part`, and the command always sends `"q": ""` and `"prefix": false`. The test of the manual's recipe used the command on both sides.

**Fix.** The options for words and an empty `q` are left out. Words themselves still count, so the token of an export with words goes with no `since`.
A filter must still be spelt alike, and the command writes each value as a list.

**Test.** `ChangesIT.theFeedGoesOnPastNewFieldsUnlessOneRoundsStoredValues`.

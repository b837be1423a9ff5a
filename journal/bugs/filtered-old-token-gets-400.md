# A filtered feed's old token got 400, and not 410

**Found by** a model that [tested the feed](../testing-the-feed.md).

**Cause.** A token from before log format 6 does not say what its export selected. That was checked before its age, so a program that starts again on 410 stopped instead.

**Fix.** A token with no selection is first checked for its age.

**Test.** `ExportTokenTest`. It was not tried with a real token of 0.5.0. It costs nothing.

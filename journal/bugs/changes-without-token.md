# `changes` without a token gave a whole export

**Found by** a model that tested the clients before 0.6.0.

**How it showed.** A consumer whose saved token was missing got every listing and no delete, and took that for the changes.

**Cause.** All three clients leave out a member that is null, and an export without `since` is a whole one.

**Fix.** `changes`, and Java's `Query.since`, throw for a missing or empty token.

**Test.** `ClientReadsIT.changesNeedAToken`, which failed for all three.

**Cost.** None.

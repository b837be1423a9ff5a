# A `Session` went back in time after a read with `at`

**Found by** the clients tester, a model. Under writes, a search `at` a snapshot was followed by a plain search from an older one, in 15 of 3,808 sessions.

**Cause.** The session ignored the answer of any read that chose its own snapshot (`at`, or a cursor), since that may be older than its token. It may also be newer.

**Fix.** Every answer raises the mark, which never falls. A token from a cookie has no known seq, so it cannot be compared: the session [makes the cheapest read](at-hides-lost-write.md)
with it, as it does before a keyed write. Leaving such a token alone, as first proposed, would have kept the bug for every session that is resumed.
A query with a `token` of its own also dropped the session's, and could miss the session's writes. The session first reads with that token, and then sends the later of the two.

**Test.** `ReadsTest.aSessionFollowsAReadThatChoseItsSnapshotButNeverBackwards`, and `aReadWithATokenOfItsOwnKeepsTheSessionsToo`.

**Cost.** One more request when a read with `at` or a cursor is ahead of the session, and two for each read with a token of its own. Not measured.

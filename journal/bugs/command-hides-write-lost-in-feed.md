# After a restore, `export --since` gets 400 in place of `write_lost`

**Found by** a model that tested the feed, before its release.

A consumer's token named seq 7, and the cluster was restored to 5. Over HTTP that got 410 `write_lost`, but the command got 400, "token: names seq 7, which is after snapshot 5", which does not say to start again.

**Cause.** The command first chooses a snapshot, and gives it to all its parts as `at`. A token after `at` is refused before anybody asks whose history it is from.

**Fix.** The search that chooses the snapshot carries the token. A program that slices its changes should do the same.

**Test.** `ChangesIT.aRestoredClusterGivesNoPartOfTheChanges`.

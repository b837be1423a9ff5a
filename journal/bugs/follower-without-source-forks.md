# A follower that has forgotten its source could become a second owner

**Found by** a model that [tested](../testing-the-last-fixes-of-0.6.0.md) [the refusal of a follower's salvage](salvaged-follower-forks.md), on real processes.

**How it shows.** A follower with one partition loses its coordinators. The manual's steps did not name `--follow`, so the new record has no source, and the follower refuses writes and fresh reads.
If a record is then damaged on all its nodes, `recover` advises `--give-up`. After that the follower acknowledges writes that its source never gets.

**Cause.** The refusal went by the coordinators' record alone.

**Fix.** `Salvage` has replayed the log, and so knows its lineage. It refuses one that follows, has followed or has been fenced, unless the salvage finishes a `--new-cluster`. The operator gets the same message as with a recorded source.
The record is still asked first, since a log that has lost its checkpoint says nothing. The manual's steps now name `--follow` too.

**What failed.** Asking `Store.lineage()` changed nothing, since a store that is damaged at its start has not loaded it.

**What is left.** A follower that is made again without `--follow`, and then gives up its whole catalogue, has nothing left that names a source. A promoted or deposed cluster falls under the same rule, but was not tried.

**Tests.** Two cases of `FollowerRecoveryTest`, with a weakening for each of the two checks. The one with forgetful coordinators failed before the fix. `known-issues/run follower-without-source-forks` runs it on real processes.

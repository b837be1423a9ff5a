# A follower that has forgotten its source can become a second owner

**Open. Found by** a model that [tested](../testing-the-last-fixes-of-0.6.0.md) [the refusal of a follower's salvage](salvaged-follower-forks.md), on real processes.

**How it shows.** A follower with one partition loses its coordinators. The manual's steps did not name `--follow`, so the new record has no source, and the follower refuses writes and fresh reads.
If a record is then damaged on all its nodes, `recover` advises `--give-up`. After that the follower acknowledges writes that its source never gets.

**Cause.** The refusal goes by the coordinators' record alone.

**What was done.** The manual's steps now name `--follow`. With it the follower follows again, and the salvage is refused.

**What failed.** Asking `Store.lineage()` as well changed nothing, probably since a store that is damaged at its start has not loaded it. The check may belong in `Salvage`, which has replayed the log.

**Not tried.** By reading, a promoted or deposed cluster forgets its source in the same way.

**Test.** `known-issues/run follower-without-source-forks` is expected to fail.

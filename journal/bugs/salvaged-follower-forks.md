# A follower that gave up a damaged piece became a second owner

**Found by** a model that read what [aligning a salvaged partition](damaged-record-needs-new-cluster.md) would do to followers, and then shown on real processes. No release has it.

**How it showed.** One record was damaged on both nodes of a follower with one partition. `recover` advised `--give-up record-6`, and with that said "p0 is now the primary". The follower then acknowledged a write that its source never got.

**Cause.** A salvage begins a history of its own, and forgets the lineage. A leader begins to follow again only if its log is empty, or is before a recorded release.
By reading, a promoted cluster likewise changed its id unasked, forgot its rivals, or began to follow its own follower.

**Fix.** A cluster whose record names a source gives up no piece under its id. The refusal names the two ways on: a new follower, or `--new-cluster`. With partitions nothing served after a salvage anyway.

Keeping the lineage in what is left was the other option. But the lost records may be the very ones that changed it, and a follower has a better copy at its source.

**Cost.** A follower in that state is made anew, and does not fetch the piece from its source by itself. A promoted cluster needs a new id, as one with partitions does.

**Tests.** Two cases of `FollowerRecoveryTest`, a weakening, and `known-issues/run salvaged-follower-forks`.

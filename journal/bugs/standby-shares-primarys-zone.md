# A standby shared the primary's zone

`standby-shares-primarys-zone`. **Found** by a model, testing real processes.

**How it showed.** With nodes in zones a, a, b and b, the primary in a kept standbys in a and b. When zone a was lost, the cluster waited for good. With both standbys in b the same loss cost 2.5 s.

**Cause.** `StandbyChoice` asked only whether a node adds a zone, so the primary's zone and the other standby's ranked alike. They are not alike: every commit is on the primary, so a takeover survives the loss of both standbys, but not that of the primary with one.

**Fix.** A node outside the primary's zone ranks before one that adds a zone, and is worth recruiting while a standby is inside it.

**Not chosen.** Ranking it before nearness too would help only if both standbys were far, which puts the far round trip into every commit.

**Tests.** In `ZonesTest`, a write after the loss of the primary's zone was refused before the fix, and is under `STANDBY_IN_THE_PRIMARYS_ZONE`. The first form of the test failed in only one of three sizes, since the order of joining decided.
It now keeps the other zone's nodes away at first. `soCanThatOfBothStandbys` shows that the primary replaces two standbys that are lost at once.

**Cost.** With two zones, writes wait for new standbys when the standbys' zone is lost.

**What is left.** No test needs the new rule for recruits: with it taken out, 13 nodes still passed. `/v1/cluster` does not say when a standby shares the primary's zone.
Under CPU overload a near zone can be taken for far, and a standby then moves beside the primary for that time.

The tester's script waits for exactly two standbys, so it no longer starts. Changed to wait for three, it held: writes were back 2.4 s after the primary's zone was lost.

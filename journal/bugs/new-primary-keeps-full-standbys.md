# A new primary kept two full standbys for 10 s

**Found by** a model, as a lead: 11 s of refused writes after a takeover. The simulator showed it.

**Cause.** A new primary lists the first two children that are level, perhaps before they have reported their room. A standby is then given 10 s to get its room back, which is meant for a shortage that passes.

**Fix.** Only a standby that this primary has seen with room gets that time (`ChildRooms`). Waiting for the reports before the first listing would slow every takeover.

**Test.** `StandbyChangeTest.fullNodesThatReachANewPrimaryFirstGiveWayToOneWithRoom` failed before. A first try saw no refusal, because it repeated one idempotency key.

**Cost.** A standby whose shortage spans a takeover is replaced, where it might have stayed.

## Two other leads

**`recover` sent to a node of an earlier release may hang.** It did not show. Real nodes of 0.1.0 and of `7a438ea` were asked beside a node of this release: with `--give-up`, with the second node paused, with the coordinator paused, and with all well.
Each command ended within 6 s, with a refusal or a primary. A damaged node of an earlier release was not tried.

**Writes wait if the only standby that has a merge's file stops as the merge is logged.** They do, for as long as the other standby takes to copy it, and then go on by themselves in the same epoch. In the simulator a 40 MB merge, of which a recipe left 23 KB to send,
held a write for 0.4 s at 16 MiB/s and for 11.4 s at 2 KiB/s, with the holder killed or paused. If the other's requests had been lost until then, its next try came up to 4.5 s later. A write that waited 11 s first got `outcome_unknown`.
It stays so. Logging a merge only when both standbys have it would let one slow standby stop all merges.

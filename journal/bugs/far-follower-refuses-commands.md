# No `fresh` read could succeed on a far follower

**Found by** a model that tested the sink across regions.

**How it showed.** With a round trip of 280 ms to the source, `export`, `import`, `search` and the sink failed through the follower with `too_stale`.

**Cause.** A follower's `fresh` asks the source, and the default wait of 250 ms had to cover that. Each retry began the round trip anew.

**Fix.** On a follower a `fresh` read waits one second longer.

**Not taken.** Raising `wait_ms` in the clients after `too_stale` is the same rule three times, and leaves plain HTTP out. A longer default everywhere would hold checkouts at a node that is cut off.

**Test.** `FollowerLinkTest.theRoundTripToTheSourceDoesNotUseUpItsWait` failed with one partition and with two. The tester's script holds.

**Cost.** A follower that has just lost its source refuses a `fresh` read after 1.25 s, and not 0.25.

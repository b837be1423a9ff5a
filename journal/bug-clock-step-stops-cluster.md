# A step of the primary's clock stopped a cluster whose coordinators were down

**Open.**

**Found by** the core tester, a model. With the coordinators down, the primary's wall clock stepped 4 s forward. Writes stopped for 8 s, and every node refused reads for 3 s.

**Cause.** A primary that has heard no standby for 3 s [reads the record first](bug-given-up-nodes-wake.md), and waits 8 s for it. It counts by a clock that includes forward steps, because the monotonic one stops while a machine is suspended.
To the primary, a step looks just like a suspension of the whole group, after which `recover` may have passed it by.

**Tried, on paper.**

- The monotonic clock alone lets a suspended group acknowledge writes that are then lost.
- The tester proposed that a standby say how long it had not heard the primary. After a suspension only its first answer would show that, and answers that were queued before it would deny it.
- A reading of the standby's own clock in each confirmation could tell, if it is compared across a round trip that began after the step. It changes the wire and the rule for commits, and cannot help beside an earlier release.

The last may work, and was not built: a slip in it loses writes, while the bug needs two faults, costs 8 s and heals by itself.

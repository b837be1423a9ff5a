# A step of the primary's clock stopped a cluster whose coordinators were down

**Fixed, unless the standbys' clocks step at the same moment.**

**Found by** the core tester, a model. With the coordinators down, the primary's wall clock stepped 4 s forward. Writes stopped for 8 s, and every node refused reads for 3 s.

**Cause.** A primary that has heard no standby for 3 s [reads the record first](bug-given-up-nodes-wake.md), and waits 8 s for it. It counts by a clock that includes forward steps, because the monotonic one stops while a machine is suspended.
To the primary, a step looks just like a suspension of the whole group, after which `recover` may have passed it by.

**Fix.** Each `Confirmed` carries the standby's own elapsed clock. `Lapse` compares a reading that arrived before the doubt with one that answers a question sent after the doubt began.
The two enclose the silence, so if they are under 3 s apart no recovery fits in it, and the doubt ends. The primary's monotonic clock must agree, so only a step is ever overruled.

This trusts a standby's clock to count a sleep, as freshness already does. If a group sleeps and is given up, and only the primary's wall clock is right when it wakes, it now commits until it has read the record. It already did if the primary's was the wrong one.

**What failed.** The monotonic clock alone lets a suspended group acknowledge writes that are then lost. A standby that says how long it had not heard the primary is contradicted by its own answers from before the sleep, which are still queued.

**Tests.** The four cases of `ClockStepTest` with a step failed before. Three more let a group sleep and be given up, and four weakenings show that each condition is needed for those. The class passed with 300 seeds, and so did the random runs.
In the tester's script the longest write fell from over 6 s to 0.3 s.

**Cost.** One more member in `Confirmed`. After a step, writes wait for the next confirmation, up to 50 ms and a round trip.

**Left.**

- If the whole group's clocks step together, as on one host, every clock and message is the same as after a sleep. Going on at once would lose writes in that case, so the 8 s stay. The known issue's script now shows this, and its control steps only the primary's clock.
- A standby of an earlier release gives no reading, so at least one must have been upgraded.
- While the record is lost and not yet restored, a primary in doubt still steps down at its next tick, which may come before the standby's answer.

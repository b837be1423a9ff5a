# A step of the primary's clock stopped a cluster whose coordinators were down

**Fixed in 0.4.0,** as the last section says. The rest was written while it was open.

**Found by** the core tester, a model. With the coordinators down, the primary's wall clock stepped 4 s forward. Writes stopped for 8 s, and every node refused reads for 3 s.

**Cause.** A primary that has heard no standby for 3 s [reads the record first](given-up-nodes-wake.md), and waits 8 s for it. It counts by a clock that includes forward steps, because the monotonic one stops while a machine is suspended.
To the primary, a step looks just like a suspension of the whole group, after which `recover` may have passed it by.

**Tried, on paper.**

- The monotonic clock alone lets a suspended group acknowledge writes that are then lost.
- The tester proposed that a standby say how long it had not heard the primary. After a suspension only its first answer would show that, and answers that were queued before it would deny it.

**Built, and undone** (`b50ba104`). Each confirmation carried the standby's own elapsed clock. Two readings that enclosed the silence and were under 3 s apart ended the doubt.
It worked: the longest write fell from over 6 s to 0.3 s, seven new scenarios passed with 300 seeds, and four weakenings were caught.

But it trusts a second clock to have counted a sleep. If a group sleeps and is given up, and only the primary's wall clock is right when it wakes, it would commit until it has read the record. Today that needs the primary's own clock to be wrong.
Machines that wake set their clocks at different moments, so that is one more way to lose a write. The bug needs two faults, costs 8 s and heals by itself.

It would not have ended the known issue either. If all the group's clocks step together, as on one host, every clock and message is the same as after a sleep, so no rule can tell them apart.

## Fixed by the lease

Under [the lease](../primary-lease.md) nobody need tell a step from a sleep. A short step ends nothing. After a long one the standbys renew the lease in one round trip, which they could not do had a recovery passed them.
`LeaseTest` steps the clock by 4 s and by 3 hours, and requires a write within 500 ms. `LeaseIT` does it under libfaketime.

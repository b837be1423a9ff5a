# A takeover waited for ever for a log that had been set aside

**Found by** seed 6386 of the simulator's `cluster`. The fix of [`restart-before-quota-takeover`](bug-restart-before-quota-takeover.md) caused it.

**Cause.** A damaged standby set its log aside, since a poll showed that the old primary's went as far. As a candidate, that primary counted its log only up to its commit limit, and so waited for the standby.

**Fix.** A candidate offers its whole log if that covers one which is set aside. Keeping more records is always safe.

**Test.** That seed, which fails without it. It has no scenario yet, so the next change to the cluster will take its test away.

**Cost.** In that case a record that fits no standby is kept.

# Python and JavaScript settled a slow write by filter while it was repeated

**Found by** a model, the tester of the clients of 0.6.0.

**How it showed.** A `patch_where` that outlasted the timeout was refused as `settled` four times and never applied, while the same client put a listing ten times a second.

**Cause.** It is [Java's bug](slow-filter-never-commits.md) again. The new clients were written from the manual, which did not have the rule.

**Fix.** Other writes give such a doubt 5 s to be repeated, and pass its repeat. The manual says so. Concurrent writes also share one settle of each doubt, and a session reads a write that a settle has found.

**Test.** `ClientWritesIT.otherWritesLetAWriteByFilterBeRepeatedAndThenPassIt` failed for both clients.

**Cost.** A write by filter that times out and is left holds the client's other writes for 5 s.

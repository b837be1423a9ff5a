# One frozen coordinator delayed a takeover by 5 s

**Found by** the replication tester, a model, which froze the coordinator that held both standbys' sessions and then killed the primary.

**Cause.** A node judged whether it reached the coordinators by the registry's one session, which leaves a frozen server only after 10 s.

**Fix.** When the registry does not answer, a member of the group reads the record, which asks every server at once.

**Test.** `ProgressTest.aTakeoverBeginsAtOnceThoughTheRegistryHasNotAnsweredForLong`, which failed before.

**Cost.** Up to three more reads at a time while the registry is silent.

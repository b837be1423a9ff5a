# After a lost ensemble, a group that a forced recovery had replaced took the cluster back

**Not fixed.** Only the manual and an error's advice were corrected.

**Found by** the recovery tester, a model. A forced recovery replaced a group, the coordinators were lost, and the old group was started first after `init --cluster-id`. It restored its roster, and the nodes of
the later history were refused as strangers.

**Cause.** A forced recovery fences nobody in the old group, so [the proof that a roster is the newest](bug-empty-history-after-lost-coordinators.md) cannot see it.

**What could be done.** No node of that group holds the fact, so only asking for `recover` after every lost record would close it, and then only if the later nodes run by then. They keep their data meanwhile.

# A builder with a slow disk kept its role

**Found by** a model that tested real processes.

**How it showed.** Each of a builder's syncs took 3 s. After 60 s it still led beside two sound standbys, 4 of 10 batches failed, and the median one took 7.6 s. The simulator showed the same of a primary, with or without partitions.

**Cause.** Only a single sync of 5 s counted against a leader.

**Fix.** A leader that [stalls much more than two standbys](../sick-disks.md) hands over.

**Test.** Nine cases of `SickDiskTest` failed without it. The storms have the fault as `SLOW_SYNCS`. In the tester's script the builder was replaced, and none of 363 later batches failed.

**Cost.** It takes about 10 s with syncs of 3 s, and longer with shorter ones. Syncs under about 300 ms move no role. A primary that cannot drain in 2 s leaves its last writes in doubt. A standby of 0.4.0 is never chosen.

# One partition's full standbys held all writes

**Found by** a model that tested real processes.

**How it showed.** Another file filled the disk of a partition's only standby. Batches for the other partition, and `settle`, got `outcome_unknown` for 60 s at a time. In the simulator, slow and hanging standbys held them up too.

**Cause.** The builder said that it could commit as long as its standby answered heartbeats, so the primary kept its one round open.

**Fix.** The builder reports [whether its records get committed](../sick-disks.md), and the primary refuses its batches and goes on.

**Test.** Nine cases of `SickDiskTest` failed without it. They allow no answer to take over 4 s. In the tester's script every batch got its verdict.

**Cost.** A partition whose commits stop for 3.5 s refuses batches that used to wait. Beside one that is only slow, other batches still take up to 4 s.

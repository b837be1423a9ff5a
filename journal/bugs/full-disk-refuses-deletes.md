# Deletes are refused once another file has filled the disks to their last block

**Open. Found by** a model that recorded the core of 0.6.0 under faults.

**How it shows.** Every delete gets 503, though each node still holds 2 to 4 MiB of ballast. Reads go on. With 2 MiB left on the disks, all deletes are taken.

**Cause,** by reading. The first control record spends a block of the ballast. `DiskSpace.requireBallast` then refuses all data until that is refilled, and nothing frees the room.

**A fix to try.** Lend part of the ballast to deletes and to the merges that they allow, as under a quota.

**Test.** `known-issues/run full-disk-refuses-deletes` is expected to fail, and its control passes.

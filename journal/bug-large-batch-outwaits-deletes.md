# A batch is told to wait for room while its deletes age

**Open. No fix has been tried.**

**Found by** the last model tester of the fixes, in 3 runs of 3. A batch of 30 MB had a late put of a deleted listing, and the disks had 20 MB free. It got `unavailable` until they were enlarged, after `--keep-deletes`. The listing came back, and an early patch was lost.

**Cause.** Served time stops only while the disk is short (`EpochWriter.tick`). A batch also gets `unavailable` on one that is not: when its record does not fit, or there is no room to index it ahead. [The same was mended](bug-put-lifts-cap-on-held.md) only for the room of absent listings.

**To try.** Make those refusals final, so that a client splits the batch, unless the room is about to come back. Or stop served time for a while after each of them, which may stop expiry as on a full disk.

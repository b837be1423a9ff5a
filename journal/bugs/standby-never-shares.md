# A standby went on filling the primary's link

**Found by** CI. In `FullLinkTest` the primary sent 1.9 copies of merges' files, and used 96% of its link.
That began with 18cb7101, whose write to disk only shifted the run's timing. Before it, 5efe49e3 failed alike with seeds 24 and 60, of the first 94.

**Cause.** Each standby began [to share](../full-primary-link.md) once a file of its own was 250 ms late. The first to do so shortened the queue, so that another might never wait that long.

**Fix.** A standby that a sibling has asked for a merge's file begins at 100 ms. The wire format is unchanged. Seeds 1 to 75 pass.

**Test.** `FullLinkTest.aStandbyJoinsASiblingThatSharesOnceItsOwnFilesWaitALittle` fails without it.

**Cost.** Beside a slow standby, one file that waits 100 ms makes a sound standby take second hops for ten minutes.

**Tried first.** A flag in `AskChunk`, and sharing on the word of two siblings. Seed 7 still failed, since one sharer alone can shorten the queue enough.
The mere word of one was not tried: a standby with a slow disk would make the sound ones fetch from it.

**Seen on the way.** Most segments under 16 KiB had the same checksum, and so the same owner. Probably that is because a CRC of one block and its CRC is a constant.

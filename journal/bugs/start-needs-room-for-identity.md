# A node on a full disk could not start

**Found by** the simulator, in `partitions` seed 2005193 of 6,000 new ones: "n9 ended by itself: no room to write identity".

**Cause.** A counter in `identity` has two copies. The disk was full when the second was first due. At the next start the node wrote both back, and nothing caught that failure. It needs blocks under 4 KiB, or a file system that copies on write.

**Fix.** The start goes on with the copy that it has read, once that is synced. Raising the counter still needs both.

**Test.** `FullDiskTest.aStoreOpensThoughTheSecondCopyOfAFenceHasNoRoom` failed before. The seed passes.

**Cost.** None.

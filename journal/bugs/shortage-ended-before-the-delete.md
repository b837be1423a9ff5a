# A test of a short disk deleted after the shortage had ended

**Found by** the full CI, where `ChangeHistoryTest.aDeleteOnAShortDiskDropsTheHistory` and its weakening failed.

**Cause.** The fault was the test's. It filled the disk until that was first short, and then deleted. With its seed the disk was short before the delete and not after it, so the delete kept its id, and the feed rightly gave it. Which change had moved the simulator's dice was not traced.

**Fix.** The test fills the disk until it stays short after a rest, and asserts that it is still short after the delete. Its seed and its other assertions are the same, and its weakening is caught again.

Another model read the change and the product, and found the answer right and the test as strict. Neither version shows a delete dropping runs that exist, since those are gone before it.

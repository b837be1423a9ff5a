# More could be held for an absent listing than an import can bring back

**Found by** a model tester of the fixes.

**Cause.** The limit of 1 MiB counted the held values without their names. An import sends those of one version as one patch, which may take 1 MiB with its names. The listing's put would have been too large as well.

**Fix.** What is held is measured as the listing that it would make.

**Test.** `ExpiringDataTest.whatIsHeldForOneIdFitsAListingWithItsNames` failed before. The finder's script was not kept, and no import of such a line was run.

**Cost and what is left.** A patch that takes the held names and values past 1 MiB gets `too_large`. By reading, an id whose fields have over 10,000 different versions still cannot be restored in one batch, and the import rejects its line.

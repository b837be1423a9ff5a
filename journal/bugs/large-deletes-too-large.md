# A batch of plain deletes was refused as too large

**Found by** the model tester of the core.

**How it showed.** 1,100 deletes of listings of 130 KiB got 413 for going through more than 256 MiB. The listings had 140 MiB, and a delete reads none of it.

**Cause.** `Effort` charged 256 KiB for any line on a large listing, since a put or a patch is compared with it.

**Fix.** A delete is free. It does read a listing that has fields from newer versioned patches, to hold their values, and only then is one of over 256 KiB charged as much.

**Test.** `FullDiskTest.deletingLargeListingsTakesNoEffort` fails without the fix. **Cost.** None.

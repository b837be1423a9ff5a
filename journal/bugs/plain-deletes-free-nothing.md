# Deletes without a version could fill a disk with the values of patches

**Found by** a model tester of the fixes. [An earlier fix](delete-makes-patches-stale.md) brought it back.

**How it showed.** Listings that versioned patches had made large were deleted without a version. The catalogue was empty, and the disk stayed full.

**Cause.** Such a delete holds the patches' values, and was asked for a version only while the disk was short. But each delete is taken whenever the disk is just not short, so the values could take all of it.

**Fix.** It is also asked for a version once absent listings take half of the disk, short or not. The other half can always be freed by deletes, so time goes on.

**A wrong guess.** One `delete_where` is judged by what was held before it, so it seemed able to move a whole full disk at once. The test for that got `the primary's disk is full` instead: its record must fit the free space. A counter for it was not built.

**Test.** `ExpiringDataTest.deletesWithoutAVersionDoNotFillADiskThatIsNeverShortOfListings` held 348 kB of a 400 KiB disk before. The finder's script was not kept, so there was none to run again.

**Cost.** On a disk that is half taken by absent listings, such a delete needs a version. One that holds 1 KiB or less is never refused for it.

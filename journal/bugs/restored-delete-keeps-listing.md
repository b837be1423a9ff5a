# Importing a remembered delete left the listing, and patched it

**Found by** the third clients tester, a model.

**How it showed.** A listing with a versioned stock was deleted without a version. A copy was brought up to date from the next export. The import exited with 0, and the copy still served the listing.

**Cause.** The row has no `whole`. Since [early patches are held](early-patch-dropped.md), such a row may also mean that the put has not come yet, so only its patches were sent.

**Fix.** The row's first step requires the listing to be absent. Where it is, both meanings give the same state. Where it is not, the row is rejected with the reason, nothing of it is applied, and the exit status is 1.

**Rejected.** Deleting in both cases would lose a listing whose put has since arrived, or one that only the other cluster ever had. A mark in the stored row would not settle it: the delete of a listing with no
versions is not remembered at all, so a patch that follows it looks early.

**Test.** `FilesIT.aRowOfAnAbsentListingWithNoVersionOfTheWholeIsNotTakenForApplied` failed before.

**Cost.** A row of early patches is rejected by a cluster that has the listing, though applying it would have been right.
That cost went when rows of early patches [got a mark after all](old-import-deletes-listing.md). A delete that left no row is not carried, with or without a later patch.

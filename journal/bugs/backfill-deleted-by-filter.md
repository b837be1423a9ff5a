# A backfill deleted a listing that was on sale

**Found by** a model that tested the remembered filters before their release. A listing of version 1 had a stock of 3 when `{"delete_where": {"stock": 0}, "version": 5}` ran.
An `add`, which takes no version, later sold it out. The backfill, a put of version 1 with `or_equal`, was `stale`, and the listing was gone. 0.5.0 took it.

**Cause.** Every versioned put that applied was judged as if it had come late. One that only ties has not: the delete met its listing at that version and left it.

**Fix.** Such a put is not judged. With a newer version, `or_equal` changes nothing.

**Test.** `DeletedFiltersTest.aBackfillDeletesNoListingThatTheFilterSpared`, which failed before.

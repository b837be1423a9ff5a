# A versioned patch that overtook its put was forgotten

**Only partly fixed: patches are held, but a put after `--keep-deletes` and an overtaken `add` have no fix.**

**Found by** reading the manual against its own promise, and shown by the tester of recorded runs, a model.

**How it showed.** A patch of version 2 came before the put of version 1, or before the put that relisted. It was acknowledged as `missing`, and the older put's price stood.

**Cause.** `Versioning` wrote no row for a patch of an absent listing.

**Fix.** The patch's newer fields are held in the id's row, just as a deleted listing's are, and a put that is older gets them. The row has a deleted listing's form and expires with `--keep-deletes`, so no format
changed, and an older release reads it. The held values may come to a listing's size. An export gives the row with `deleted`, and without `whole` if there was no delete. `Operation.restore` writes
such a line as its patches, after the delete if there was one: the old way, by a put and a delete, would have deleted a listing that the other cluster has.

**Two of the tester's four cases have no fix.**

- *A put that comes after `--keep-deletes`.* To refuse it, the cluster must tell an id whose delete it has forgotten from one that it never saw. Versions are each listing's own, so no bound over all ids does that:
  refusing puts below the greatest forgotten version would refuse the first put of every new listing that counts from 1. It takes a row for every id ever deleted, which is what a long `--keep-deletes` is.
- *A versioned `add` that is overtaken.* With versions 2 and 3 applied as 3, 2, counting the late one needs proof that it is no repeat, and so the set of all versions seen, since they may have gaps.
  A late set between two amounts needs every amount too. Neither is bounded. The answer says `stale`, so the client knows, and an amount without a version, under a key, always counts once.

For the same reason an early patch's amounts are not held: its sum would start from 0 and not from the put's value. Its answer says `missing`.

**Tests.** `VersionsTest.everyOrderOfPutsPatchesAndADeleteEndsTheSame`, `anEarlyPatchOutlivesARestartWithoutItsSumsAndGoesInTime` and `earlyPatchesHoldNoMoreThanAListingMay` failed before. The oracle holds such patches too. In the tester's script two of the four cases are still wrong.

**Cost.** A row for each absent id that a feed patches, for `--keep-deletes`. A patch of a deleted listing starts the delete's time again.

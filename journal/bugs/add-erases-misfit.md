# `add` took a value that does not fit its field for 0

**Found by** the tester of recorded runs and the tester of the write path, both models.

**How it showed.** After `price` was re-indexed to one place, adding 1 to a stored 19.99 gave 1.0. A `patch_where` did so to every such listing, and the old value was gone.

**Cause.** `Listing.number` gives the same answer for a misfit as for an absent value, which is right for the index. `Increments` used it too.

**Fix.** `Increments` refuses the batch with `invalid_request`, and names the listing and the field. The test comes before the look-up, since the rank field reads as 0 and not as
absent. The oracle has the same rule. The other readers of `number` (filters, `if`, sorting) are meant to see what is indexed, and write nothing.

**Test.** `OddDataTest.nothingIsAddedToAValueThatDoesNotFitItsField`, seen to fail without the check. Both testers' scripts hold.

**Cost.** One more walk over the listing's members for each amount, not measured. Values that were overwritten cannot be had back but from a backup or the feed.

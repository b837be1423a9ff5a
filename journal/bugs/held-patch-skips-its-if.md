# A held patch landed on a listing that its `if` would have spared

**Found by** a tester of the fixes, a model. The fix of [early patches](early-patch-dropped.md) caused it, and it was never released.

**How it showed.** A versioned patch with `"if": {"$not": {"tags": "price-locked"}}` overtook its put. The `if` held for the absent listing, the patch was held, and the locked listing got its price.

**Cause and fix.** The `if` was tested against no listing, and not against the one that took the patch. A line with an `if` is not held. It is answered `missing`, as it always was.

The tester also saw a put get 413 because, with the fields held for it, the listing would pass its limit. That stays: the other choice is to drop a patch that was acknowledged.

**Test.** `VersionsTest.anEarlyPatchWithAPreconditionIsNotHeld`. The oracle has the same rule. **Cost.** None.

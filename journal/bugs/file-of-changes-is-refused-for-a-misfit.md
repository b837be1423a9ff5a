# A file of changes is refused as a batch if a listing has a misfit

**Found by** a model that tested the feed, before its release.

The manual says that the lines of `export --since` are a batch's. A changed listing that held `"grams": "heavy"` from before that integer field made the whole file get 400.

**Cause.** A whole export marks misfits for `import`, but the file of changes wrote bare puts. By the code, a stored member named like an attribute, such as `props.plug`, would not have stayed one either.

**Fix.** The put names both kinds in `misfits`.

**Test.** `ChangesIT.theFeedGoesOnPastNewFieldsUnlessOneRoundsStoredValues` sends the file back, and requires the same listings.

# An import lost a deleted listing's newer patches under an earlier primary

**Found by** the tester of the operator's tools, a model, during an upgrade. The import exited with 0, and a late put then brought back the old stock.

**Cause.** [The fix for restored deletes](bug-restore-deletes-newer.md) sends the delete and then the patches. A primary of an earlier release holds no patch of an absent listing.

**Fix.** Where the delete has a version above 0, an empty listing is put just before it, then patched, then deleted, as the last release did. Every release keeps those patches.

**Test.** `OddValuesTest.theNewerPatchesOfARestoredDeleteMeetAListing` failed before. **Cost.** One more line for such a row.

**Left.** Under an earlier primary the patches are still dropped if the delete has version 0 or none. The only steps that would keep them end in a delete without a version, which can remove a newer listing. The changelog says that such rows need a primary of this release.

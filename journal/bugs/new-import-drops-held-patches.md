# An import lost a deleted listing's newer patches under an earlier primary

**Found by** the tester of the operator's tools, a model, during an upgrade. The import exited with 0, and a late put then brought back the old stock.

**Cause.** [The fix for restored deletes](restore-deletes-newer.md) sends the delete and then the patches. A primary of an earlier release holds no patch of an absent listing.

**Fix.** Where the delete has a version above 0, an empty listing is put just before it, then patched, then deleted, as the last release did. Every release keeps those patches.

**Test.** `OddValuesTest.theNewerPatchesOfARestoredDeleteMeetAListing` failed before. **Cost.** One more line for such a row.

## Where the delete has version 0 or none

The only steps that an earlier primary would keep end in a delete without a version, which can remove a newer listing. So those rows are refused there: their patches have `"hold": true`, a member that earlier releases do not know.
`import` lists the row and exits with 1, and `Operation.restore` fails. That was seen under a real `7a438ea` primary, through a node of each release.

**Rejected.** `missing` cannot show the loss, since this release lists a patch that it holds there too. A check of the formats beforehand would not cover `Operation.restore`, or a takeover in between.

**Test.** `OddValuesTest.patchesThatMeetNoListingAreRefusedByAPrimaryThatWouldDropThem` failed before. **Cost.** The reason is in the earlier release's words, `unknown member "hold"`.

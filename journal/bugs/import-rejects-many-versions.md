# An import rejected rows that took more than one batch to restore

**Found by** the model that checked [the fix for large held values](import-rejects-large-held.md), on real processes. That fix mended one of its eleven rows, and nine were still rejected.

**How it showed.** An untouched export had rejected rows, of listings that exist too:

| the id had | the import said |
| --- | --- |
| 3,000 fields of different versions, or 300 beside a value of 900 kB | The batch's lines go through more than 256 MiB. |
| 11,000 such fields | A batch may hold up to 10,000 operations. |
| Some 1 MiB of names that patches of one version had removed | A listing may hold up to 1 MiB. |

**Cause.** Such a state is built by many batches, and `Operation.restore` rebuilds it in one, with a patch for each version.

**Fix.** The import splits such a row (`RestoreParts`). The first part puts or deletes the listing, and the others are patches, each sent once the one before is saved. So a deleted listing never shows, and a present one has its
values from the first. Limits on what a listing may gather were rejected: they would refuse writes that both releases take, and not help data that exists.

**Test.** `ManyVersionsIT` had all six rows rejected before.

**Cost.** Such a row is not restored at one snapshot, and holds up the rows after it. Its later parts have `hold`, so a primary of an earlier release refuses them. `Operation.restore` in Java is still one batch, within a batch's limits.

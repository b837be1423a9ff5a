# A listing that a remembered filter holds can go on sale

**Open. Found by** a model that tested [the one definition of versions](../order-of-versions.md), with one partition and with two. It reported the two ways as `held-put-outlives-delete` and `import-revives-filtered-listing`.

**By a delete that is not remembered.** A late patch moves a listing into a remembered filter, so it is held. A `delete_where` without a version then matches nothing, since it sees only the index. A second late patch moves the listing out of the filter, and it is on sale.
A fix to try: let such a delete scan the held puts too, as a versioned `patch_where` does, and drop those that it selects.

**By an import.** A newer export is imported over an older one. The row's whole version equals the cluster's, so `Versioning.restore` applies its newer fields as a plain patch. That is never put to the filters, and the row's own verdict is ignored.
A fix to try: at an equal version, hold the listing if the row is kept out, and judge the patch as any other.

**Test.** `known-issues/run held-listing-on-sale` has both, and is expected to fail.

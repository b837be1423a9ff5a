# A late `patch_where` goes by a newer patch's value

**Open. Found by** a model that tested [the one definition of versions](../order-of-versions.md). The manual now states it, which is no fix.

**How it shows.** A held put has a newer patch of the filter's field. An older `patch_where` that would have selected the put, and saved it, matches nothing. For a listing on sale, such a line can select by the newer value, and set a price that the order of versions would not.

**Cause,** by reading. `KeptOutPuts.isSelected` tests the put with all its newer patches. `OrderOfVersionsTest` cannot see it, since its only `patch_where` selects by id.

**A fix to try.** Judge a held put by its history at the line's version. The listing on sale is the twin of an exception that is argued for `delete_where`.

**Test.** `known-issues/run late-patch-where-takes-newer-value` is expected to fail.

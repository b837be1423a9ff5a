# Two releases answered one search differently

**Fixed for `most` with a filter.** Later mends to how a query is read or scored differ between releases too; see the end.

**Found** as a caveat in the manual, and shown by the operator tester, a model.

**How it showed.** During the upgrade from 0.1.0, `most` with a filter found 4 listings on an old node and none on a new one, at one snapshot. The old node's cursor got an empty page.

**Cause.** 0.1.0 gives up words by the count of matches within the filters. Later releases count among all listings, and did so from the moment that a node was upgraded.

**Fix.** A node counts within the filters for as long as the snapshot's formats are those of 0.1.0. Tying it to analysis 1, as was also proposed, would have moved the fault: `7a438ea` counts among all listings under
analysis 1 too, so a cluster that has not been re-indexed would differ during its next upgrade.

**Tests.** `SnapshotsTest.mostCountsWithinTheFiltersJustBesideTheFirstRelease` fails with the rule taken out. In the tester's script both nodes find 4, and the old cursor is [refused](bug-foreign-cursor-taken.md).

**Cost.** None.

**Left.** The rise of the formats takes no seq, so such a search of the then newest snapshot changes its answer once, at the rise. Its earlier cursors are refused from then on. Other changes to how a query is read
or scored are not held back in this way.

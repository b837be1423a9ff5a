# A filter that 0.6.0 remembered keeps its bugs after the upgrade

**Open. Found by** a model that tested [the one definition of versions](../order-of-versions.md).

**How it shows.** After the formats have risen, a late patch into such a filter leaves its listing on sale, and so does a put below a floor that has passed the filter. After a re-index of its field, it stops counting once another filter on that field has run.

**Cause,** by reading. The root of the remembered filters now has steps that say which kinds of value have filters, and since when. An old filter has none.

**A fix to try.** At the rise to log 7, make the root again from the filters' rows, as `FilterRepair` does after a salvage.

**Test.** `known-issues/run upgraded-filter-keeps-old-bugs` has the first two, and is expected to fail.

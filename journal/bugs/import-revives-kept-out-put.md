# An import brings back a put that a filter keeps out

**Found by** a model that reviewed [the rule for restores](restore-revives-put-of-forgotten-filter.md). **It is open.**

One cluster has `delete_where` of drafts at version 100, which keeps out a put of a draft at 90. Another holds a patch of that id's stock at 95. An import of the first's export into the second makes the draft live, with one partition and with three. In the order of the versions it is deleted.

**Cause.** The export has the put's row before the filter's. A patch from before the filter has the put judged again, and no filter selects it yet. The filter that follows removes nothing.

**Not mended, since neither small way is sound.**

- Requiring that a filter select the put without the patch, as for a newer patch, loses the listing when the patch does take it out of a filter that has not arrived.
- Exporting filters first is not enough, since an export has parts, and an import several batches in flight.

The import should commit the filters before the rows of kept-out puts. Importing them first by hand gives the right answer, which is the control of `known-issues/import_revives_kept_out_put.py`.

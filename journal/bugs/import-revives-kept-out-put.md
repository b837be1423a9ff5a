# An import brings back a put that a filter keeps out

**Found by** a model that reviewed [the rule for restores](restore-revives-put-of-forgotten-filter.md). Another mended it.

One cluster has `delete_where` of drafts at version 100, which keeps out a put of a draft at 90. Another holds a patch of that id's stock at 95. An import of the first's export into the second makes the draft live, with one partition and with three. In the order of the versions it is deleted.

**Cause.** The export has the put's row before the filter's. A patch from before the filter has the put judged again, and no filter selects it yet. The filter that follows removes nothing.

**Two small ways are not sound.**

- Requiring that a filter select the put without the patch, as for a newer patch, loses the listing when the patch does take it out of a filter that has not arrived.
- Exporting filters first is not enough, since an export has parts, and an import several batches in flight.

**Fix.** If the first reading of the file has seen a filter, `import` reads it once more for the filters alone, and waits for those. `known-issues/import_revives_kept_out_put.py` is the test. A program that restores an export by itself must do the same, and the manual says so.

After `forget`, a patch from before the forgotten filter still brings its put back, whatever the field. No filter keeps it out then, and the manual now says so.

# A put below the floor passes a filter that the floor has forgotten

**Found by** a model that checked recorded histories of 0.6.0.

Once the floor had passed a `delete_where` of a seller, an older put got 200 and went on sale if its id had any version of its own.

**Cause.** A line below the floor was taken if its id's row had a put or a delete. That was sound while every newer delete was in that row.

**Fix.** The root of the filters outlasts the floor, with the newest version of any filter. A put that is below both, and is neither stale nor a backfill, gets 412.
So does a patch that might have saved a held put from such a filter. It used to get 200 and do nothing.

**Cost.** One row stays for good. In a cluster with remembered filters, such a put is refused even if no forgotten filter would have selected it.

**What stays.** An export does not carry the mark of filters that are already forgotten, and any other patch or `restore` below the floor is taken as before.

**Test.** `DeletedFiltersTest.aPutBelowTheFloorIsRefusedIfANewerFilterMayBeForgotten`.

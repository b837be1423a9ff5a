# Late puts take the room of deletes

**Found by** a model that reviewed a mend, before its release.

Absent listings may take a third of the disk, and deletes of existing listings may go on until a half. A put that a filter keeps out is held whole. For an id that was remembered already it had been given the share of a delete,
so a lagging feed could fill that share, and real deletes were then refused.

**Fix.** Such puts stop at 45%. A third is too little: deletes without a version keep their patched values, and in `ExpiringDataTest` those alone take 43% when such a put comes, which 0.5.0 accepted.

**Test.** `ExpiringDataTest.putsThatAFilterKeepsOutKeepNoDeleteOut`, which failed before.

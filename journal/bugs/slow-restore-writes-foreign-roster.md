# A slow restore wrote the new cluster's roster into the old cluster's record

**Found by** the simulator's checker, once it watched a replaced cluster's records. It was then made to skip such restores, and a model that reviewed it objected.

**Cause.** A node that finds its record lost asks its group for up to 3 s, and then writes the roster that it knows. If it had moved to a new cluster meanwhile, that was the new cluster's roster. A partition's old record still exists, so the write landed.

**Fix.** The restore is dropped if the record is no longer of the node's cluster. Nor does a node learn from a late answer about such a record, which could make it take its new record for lost. The checker sees every change again.

**Test.** `FoundingRaceTest.aSlowRestoreOfALostRecordIsDroppedOnceItsNodeHasMoved`. It and `rowsThatWorkUnseenKeepTheirIdAndTheirWrites` failed with the strict checker and no fix.

**Cost.** None.

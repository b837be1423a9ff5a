# An outbid holder's cursor differed with the number of partitions

**Found by** a model that read two changes together, and shown by a differential test. No release has it.

**How it showed.** Pages followed `newest`, and a new listing outbid a slot's holder. One index then dropped the holder from the cursor once the pages had passed its own place, and two partitions kept it.
If that listing later fell in the order, it would come again in one layout only.

**Cause.** [A list is read only as far as its slots can come](../cheaper-candidates.md), since a slot passed over only pinned listings. Each partition cut its own list, and their merge was not cut, which made no difference.
[A later fix](slot-changes-hands-behind-cursor.md) had slots pass over all but their holders too, so the further candidates began to count.

**Fix.** `Candidates.offeredIn` is the one length of a list, for an index and for the merge. The oracle has the same rule. Reading every list to its `limit` would have done too, but gives back what the cut gained.

**Test.** `OwnRankingTest.anOutbidHolderFaresAlikeInEveryLayout` failed before.

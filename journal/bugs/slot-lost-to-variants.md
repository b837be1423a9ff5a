# One bidder's variants left the next promoted position empty

**Found by** two models, working as testers of 0.6.0.

**How it showed.** Under `distinct`, a top bidder with six variants took position 1, and position 9 went to an ordinary hit.

**Cause.** A list offered three listings for each position. We found the same in two more places. A boost's `candidates` brought in one product fifty times. And with no `distinct`, four pins that were also the top bidders used up a list.

**Fix.** Under `distinct` every list takes the first match of each group, and reads on with its groups left out. A list with positions and no `limit` offers one more for each other position. [Reading on](../reading-on.md) has the design.

**What is left.** If listings of different groups share a further value of a `distinct` field that has several, they can still use up a list. It has two spare groups for each position, and takes a `limit`.

**Test.** `ReadingOnTest.variantsUseUpNoList` and `pinsUseUpNoList`.

# An absent rank reached a model as 0

**Found by** a model, working as a tester of 0.6.0.

**How it showed.** Listings that lack the rank field scored otherwise than in LightGBM, and `exists` was 1 for them.

**Cause.** That field's column has 0 for such a listing, since segments are ordered by it.

| option | verdict |
| --- | --- |
| A bit for each listing in segment 7 | Wrong until every segment has been merged, and so dependent on merges. |
| Refuse the rank field as a feature | It is the likeliest feature of all. |
| **Read the stored listing where the column has 0** | Taken: `AbsentRanks`. It needs no format. |

Only a formula that can tell the two apart pays: one that has the field in `exists`, or bare as a model's argument. Filters and sorts still count it as 0, as the manual says.

**Test.** `OwnRankingTest.anAbsentRankIsMissing`, which also sets and clears a rank of 0 in place. Random formulas now ask whether the rank exists.

**Cost.** One stored listing for each scored hit whose rank is 0. See [reading on](../reading-on.md#costs).

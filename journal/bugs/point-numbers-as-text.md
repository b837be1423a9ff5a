# A point whose numbers were quoted was rejected

**Found by** the shop tester, a model. `["52.52", "13.4"]` was rejected, though the row's quoted price converted.

**Cause.** A point's list was passed on unread.

**Fix.** Lists and text both go through `ParsedPoint`. Degrees have no thousands, so `"52,52"` and `"52.520"` each have one meaning.

**Test.** `PointsTest`, whose cases for this failed before.

**Cost.** None.

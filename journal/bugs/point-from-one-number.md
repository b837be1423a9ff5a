# One number with a decimal comma was stored as a point

**Found by** the shop tester, a model. A latitude `48,14` became [48, 14], even with `--decimal comma`.

**Cause.** Any two integers with a comma between them were a pair.

**Fix.** Text that is also one number is a pair only if its column's decimal mark is a point: by `--decimal`, or because another of its values can only be a pair.

**Options.** Rejecting all such text would reject whole degrees among ordinary points.
The test of `48,-14` showed another fault: the dash of `19,-` was read as two zeros even before digits, which made that the number 48.0014. Now it is none.

**Test.** `PointsTest`, whose cases for this failed before.

**Cost.** A column of nothing but whole degrees needs `--decimal FIELD=point`.

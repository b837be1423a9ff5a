# An exported point with an exponent did not import

**Found by** the connectors and shop testers, both models. A table with `[51.4779,-5.0E-4]` was rejected.

**Cause.** Points had a pattern of their own for numbers, with no exponent, and an export keeps a number's digits.

**Fix.** `ParsedPoint` reads a coordinate as JSON's number, or else as any other number of a file.

**Test.** `PointsTest`, whose cases for this failed before.

**Cost.** None.

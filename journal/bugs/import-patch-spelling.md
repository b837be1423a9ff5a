# The column GRÖSSE adds a second attribute beside größe

**Found by** a model that reproduced a note of 0.6.0's journal.

**Cause.** `FieldMapping.loose` lowered a name's case, and the capitals of ß are SS.

**Fix.** It uses ICU's full case folding, and takes Turkish I and İ for their small letters.

A tester, which was a model, then showed that the column `Masse` (mass) replaced `Maße` (dimensions). Unless one of the two is in capitals, such a row is now rejected as doubtful.

**Test.** `ErasuresTest.aColumnFindsItsAttributeUnderFullCaseFolding`.

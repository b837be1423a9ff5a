# A second `onlyIfStored` replaced the first

**Found by** the model tester of the clients. A delete that required the seller `s42` and then `s7` removed `s7`'s listing.

**Cause.** The members of both calls went into one object, where the later value won.

**Fix.** Another value for the same member throws, as a second `andAdd` or `where` does.

**Test.** `RequestsTest.aSecondStoredValueOfOneMemberDoesNotReplaceTheFirst` failed before. The script holds. There is no cost.

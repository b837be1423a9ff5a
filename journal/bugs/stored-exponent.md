# `$stored` never matched a number such as `1.2345678E7`

**Found by** the tester of the core, a model. A precondition with the very text that a get returned got 412 every time.

**Cause.** The wanted values were parsed, written out to save heap, and parsed again. A decimal whose exponent cancels its places came back as an integer, which equals no decimal.

**Fix.** The precondition keeps the client's own bytes, so both sides are parsed once. Comparing all numbers by value was not taken, since `$stored` is for values as they are stored.

**Test.** Three cases of `DependentWritesTest.aStoredValueEqualsItsOwnText` failed before. **Cost.** The text of a filter beside `$stored` is kept too.

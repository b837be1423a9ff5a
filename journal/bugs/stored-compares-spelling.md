# `$stored` could never hold for a price that Python or JavaScript had read

**Found by** a model, while it mended [long decimals](clients-round-decimals.md).

**How it showed.** With 17.50 stored, `"$stored": {"y": 17.5}` got 412, and so did 20 for 20.00. Those are what both clients, and most JSON libraries, make of the values that a get gives.

**Cause.** The precondition compared scales and kinds of number. [An earlier fix](stored-exponent.md) had kept that on purpose, when the only client was Java's, which keeps the spelling.

**Fix.** Numbers are compared by value, also inside lists and objects. One builder judges each line, so no format is involved: in mid-upgrade an old node still refuses, and the batch is refused whole.

**Test.** `DependentWritesTest.andANumberEqualsAnySpellingOfItsValue`, whose four cases failed before.

**Cost.** A precondition cannot tell 1 from 1.0.

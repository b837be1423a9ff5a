# An import rejects a vector as NumPy 2 prints it

**Found by** a model that built a shop on 0.6.0.

pandas saves `list(embedding)` as `[np.float32(0.125), ...]`, and an array of short numbers as `[1.e-01 ...]`. Every such row was rejected.

**Cause.** `ParsedVector` knew no wrapper, and a bare point only at a number's end.

**Fix.** It takes both, and tuples, `array(...)` and `tensor(...)`. A vector that NumPy has shortened with `...` is rejected with that cause and its cure.

**Test.** `ParsedVectorTest`.

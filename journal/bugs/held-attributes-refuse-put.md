# Two acknowledged patches get their older put refused

**Found by** a model that reproduced a note of 0.6.0's journal.

Two patches of 600 values each waited for their put. Its whole batch then got 413, since a field takes 1,000.

**Cause.** Held values were counted only by their bytes, and met the field's limits only with the put.

**Fix.** A patch that could fit no listing together with those that wait is refused itself. That is not enough, since the put may bring 600 values of its own.
Then the order of the versions decides: the put applies, and then each patch that fits (`HeldValues.amended`). In that order the other would have been refused. The same holds for a listing's 1 MiB.

**Test.** `AttributeWritesTest.aPatchThatWaitsNeverGetsItsPutRefused`.

# A client whose machine slept could repeat a batch after its key was forgotten

**Found by** a model tester, by reading. It was not shown on a machine that really slept.

**Cause.** `Write` measured its key's ten minutes by `System.nanoTime`, which stands still in sleep, and `Call` looked at that age only when it began.

**Fix.** The age is the greater of the monotonic and the wall clock's, and every try and every deadline is bounded by what is left.

**Test.** `WritesTest.aMachineThatSleptPastItsKeysLifeDoesNotRepeat` failed before.

**Cost.** A wall clock that is set ten minutes forward during a write ends it with `OutcomeUnknownException`.

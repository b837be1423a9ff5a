# `settle` vouched for a quarter of a second before the old region was deposed

**Found by** the simulator, in `chains` seed 10, on the first dozen seeds of that kind. It was not tried on real processes.

**How it showed.** An old region acknowledged a batch 90 ms before it was deposed. A third of a second after that, the new owner settled its key with `keys_kept_ms` 500, and so as never applied.

**Cause.** Served time rises by a whole tick of 250 ms, four times a second. The turn that drops the last rival dates the loss of keys, and may come just before a tick. An epoch's opening has no such fault, since the ticks start with it.

**Fix.** The first tick after a turn counts nothing.

**Test.** A scenario of `DisasterTest`, with a weakening.

**Cost.** Keys live a quarter of a second longer for each turn.

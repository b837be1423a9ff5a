# A primary exited when time ran out between two lines

**Found by** a model in [the last check of 0.6.0](../final-check-of-0.6.0.md), on real processes: once in a record of three partitions, after a power cut of all nodes, on starved cores.

**How it showed.** The new primary ended with `NoSuchElementException` in `WriteAdmission.take`, one second after it began to serve. A standby took over and no write was lost. But with nothing to restart the node, its group could not lose another.

**Cause.** `take` asked `writer()` whether writes are taken, and some lines later asked again and required the same answer. That reads the clock, for the lease and for silent standbys.
The window is microseconds on an idle machine, and as long as any stall on a starved one. It was in 0.5.0 too.

The simulator could not show it, since **its clocks stand still within a task**.

**Fix.** `take` asks once. The later steps already bounce a batch if the writer has gone.

Every `orElseThrow` in `cluster` was then read for the same kind. `WriteForwarder.route` had it: it found that a primary had a next hop, and then asked for the hop again, which depends on how long that primary has been silent.
It asks once too. That one was never seen, and has no test, since it also needs a parent whose process has ended.

**Test.** `SimulatedLoop.jumpWallClockAtReading` moves a clock within a task. `LeaseTest.itMayRunOutAtAnyMomentWhileAWriteIsTakenIn` failed before, with the real stack.

**What failed.** The test first passed on the broken code. The invariants read the node's clock after every task, and so used up the planned reading. Theirs no longer count.

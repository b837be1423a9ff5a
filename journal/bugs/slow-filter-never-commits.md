# Another thread settled a slow write by filter before each repeat

**Found by** a model that tried other testers' leads on the programs of 0.4.0.

**How it showed.** A `patchWhere` that outlasted `writeTimeout` was never applied while another thread of the client wrote.

**Cause.** Any write in doubt was settled by the next one, even while its caller was repeating it.

**Fix.** Other threads wait up to 5 s for a write by filter to be repeated, and pass it while the repeat runs. The calls then overlap, so no order was promised. One that was interrupted, or whose own thread writes something else, is settled at once.

**Test.** `UnsettledWritesTest.otherThreadsLetAWriteByFilterBeRepeatedAndThenPassIt`.

**Cost.** A write by filter that times out and is left holds the client's other writes for 5 s. Sparing it only during a repeat would not do, since a busy client settles it between the exception and the repeat. Not settling it at all would rest on its deadline alone.

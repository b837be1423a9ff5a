# `recover` took a long-paused primary for lost

**Fixed.** Found by a model that reviewed the code, and shown twice on real processes.

**Cause.** A node counted as running if its port took a connection, and as lost if the attempt timed out. But its peers' reconnections fill a paused process's accept queue, in 148 s with a queue of 128.
The simulator's network held the same belief, so no seed could show it.

**Fix.** Only a refused connection now shows that a node has stopped. Any other silent node needs `--give-up`. The proposal asked that only for members of the group, but a paused replica can hold the best log too.
The rule is also simpler: the special cases for a machine that has just died, and for a silent pair, are gone. The price is that an operator must name each machine that is off. The refusal lists them.

[The lease](../primary-lease.md) alone would not have mended this. It stops later writes, and these had been acknowledged before the pause.

**Tests.** In the simulator a process that has been paused for two minutes takes no connection. `ForcedRecoveryTest.aPausedPrimaryIsNotPassedThoughItTakesNoMoreConnections` fails under the old belief. `LeaseIT` fills a real queue.

# A builder waited for heap that only its own vote could free

**Found by** a model that tested 0.4.0. Three batches that each fit a builder's heap stopped the round for 4 s, and were then refused.

**Cause.** A batch that finds no room waits for it. In a builder the room was held by other batches of that round or the next.

**Fix.** A share that is parsed beside others never waits. If it finds no room, the vote defers it and those behind it. If it is the round's first, the others are given up and it is read alone.
Smaller rounds lost, since Chinese takes 70 times its size and prose 20.

**Test.** The simulator's `HeapPoolTest.batchesThatFitABuildersHeapOnlyOneAtATimeTakeTurns` gets three refusals without it. In the script all 94 batches were applied, and no put waited 4 s.

**Cost.** A share that was crowded out is parsed again.

# One seller's patches held up another's put

**Found by** a model that tested 0.4.0. Behind eight batches of title patches a single put waited 7 s, or got `outcome_unknown`.

**Cause.** A burst of 256 MiB of listings to index went straight into the writer's queue. No write may pass another there, since that order keeps an abandoned request from undoing a later one.

**Fix.** Such batches wait in front of that queue (`RewriteQueue`), and go in while under 16 MiB is being indexed. Their clients are asked for as they go in, like any that was held up.
One that has waited 5 s gets `overloaded`, where it would have run into a 504. A smaller burst would have done as well, but would refuse what an idle cluster does in two seconds.

**Test.** `SheddingTest.aSmallWritePassesMostOfABurstOfSuchPatches`, with one partition and two, and `thoseThatHaveWaitedLongForTheirTurnAreRefused`. They fail if all go in at once. In the script the put took 0.6 s.

**Cost.** On a machine with three times more work than cores, two of the script's eight batches got 429. A put still waits for the one batch that is being indexed, which may be 128 MiB.

# 0.6.0 at 400M listings

## The questions that one machine leaves

One machine has held 60M small listings in one store, and 16M real ones in the engine alone. So every figure of 0.6.0 for a large partition is without replay, HTTP or a network.

1. How many real pages does a row hold, and what does one cost, beside [0.5.0's 3,420 a second and 52 ms](../where-the-time-goes.md)?
2. Where does a search's p99 go?
3. Are under 0.1% of searches lost when one row of three is cut off at two thirds load?
4. Does the deleted share level off?

The machines have 8 cores, 32 GiB of memory and about 24 GB of free disk. A store of 16M took 10 GB here, and 15 during its largest merge, so we keep the 24 partitions that 0.5.0 had.
Two rows answer the first two questions, on 54 machines with the drivers. The third row is added only for the third.

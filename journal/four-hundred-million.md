# 400M listings on separate machines

## The questions that one machine left

38M listings in 4 partitions ran on one machine (`partitions-on-one-machine.md`). It cannot hold more, and 16 partitions saturate its cores.
The machines to be had have 8 cores, 32 GiB of memory and 32 GiB of disk, so 400M takes 20 partitions of 20M.

The whole run takes 46 to 66 machines for over an hour. Two short rehearsals come first, each with one of its two sizes.

1. **Width:** 20 partitions and 2 rows, with few listings. How fast does one primary load them? What does the slowest of 20 builders cost an acknowledgement?
   What does asking 20 machines cost a search, before the engine does any work?
2. **Depth:** 2 partitions of 20M listings. Does a partition fit its disk during the load? How many searches a second does it hold on these processors?
3. **The run:** does 400M meet the targets of the brief, and keep the promises under faults?

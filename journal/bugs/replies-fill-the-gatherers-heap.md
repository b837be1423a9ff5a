# Replies filled a gatherer's heap

A model testing the cluster ended a node of 512 MiB with lists of 32 searches, and with 60 exports, over listings of 900 kB. `GatherHeapIT` does the same.

The heap's pool counted a partition's reply only until its wave had ended. After that it was charged to the searches' budget, which lends, since most of what a search allocates is garbage. Replies are not.

Counting them in the pool for the whole read was not enough: the node still ended in both of two runs, once under the searches and once under the exports.
The test passed, in its one run, with these together:

- A list gathers 8 searches at once, not 32, and 16 KiB of a read's replies go uncounted, not 256.
- An export also makes room for its next replies, and drops those that it holds when it ends. Its connection could keep them after their room had been given back.

Two gaps remain, found by reading. A wave's timer keeps its replies for up to 200 ms after its end, and the first 256 KiB of each wave are not counted.

Both were closed later, with no test of their own. The timer now holds a reference that the wave's end empties, and 16 KiB of a wave go uncounted.

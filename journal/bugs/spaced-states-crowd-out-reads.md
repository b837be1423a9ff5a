# Evenly spaced states crowded out a snapshot in use

**Found by** the simulator, when [a scenario was given other seeds](../replica-overheads.md#fewer-acknowledgements).

**How it showed.** With 1 MB for old snapshots, one node was reading a snapshot, and the others answered `too_stale` for it. So the read could not have moved.

**Cause.** [16 to 32 evenly spaced states](../old-snapshots-on-the-heap.md) went last, however few states fitted. They alone could fill the allowance.

| option | verdict |
| --- | --- |
| Let all that were read go last | Under load nearly every state is read, so the spaced ones would go first, and the reclaim point would jump. |
| Fewer spaced states where few fit | Chosen. |

**Fix.** States are given up only when the allowance is full, so their number then says how many fit. An eighth to a quarter of those are spaced, and from 128 on nothing changes.
The spacing is still a power of two, so nodes with different heaps spare the same ones.

**Test.** `PinsTest.nodesThatAreShortOfHeap…` plays eight seeds, and failed before.

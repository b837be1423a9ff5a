# Ordering a key's records across Kafka partitions

[Origins](kafka-origins.md) have replaced all of this.

Three bugs had one cause: the sink judged a record by what its own partition and its worker knew. The worker's clock went into versions, a fast record raised other keys above their later records elsewhere,
and a tie went to whichever task wrote last. The options that are marked *not built* were judged by reasoning alone.

| option | verdict |
| --- | --- |
| Raise a record only above its own key's | Compaction removes just the record that it must be raised above, so a plain topic of one partition would lose changes. Not built. |
| The same from memory, with the partition's clock after a restart | A record that comes again can get a higher version. Reading back to fill the memory costs minutes of the topic at each rebalance. Not built. |
| One task merges all partitions by timestamp | A fast record holds its partition back, with the same result. Not built. |
| An added partition waits for the old ones | Keys also move between old ones. Not built. |
| Fail whenever a raised record is near a move | Stops sinks whose keys never met. Not built. |
| **Keep the partition's clock, and where it may mislead, look the key up in the other partitions** | Chosen. It is more code, but changes the version of no other record. |

The first offset at a timestamp bounds each search. A partition's first timestamp tells when it was added, so a replay or a new sink finds moves that no task saw. `MovedKeys` asks three things:

- Would a raised record outrank a later one of its key? Then it keeps its own timestamp.
- Did a stale record come only after the older one had been raised and written? Then it is copied to the dead letters.
- Is the put that a tombstone ties with a later record? Then the tombstone is copied there.

## What nobody can order

Let a key have a record at time 10 in one partition and one at 20 in another. Either both clocks were right, or the first was sent at 30 by a clock that is 20 behind. Kafka keeps the same bytes in both cases,
and the right index differs. So a sink that reads both after the fact is wrong in one. Only one that saw the first arrive can do better, and `Move` does that.

## Cost

A second consumer in each task. Within an hour of a partition's first record, a poll with records that are raised by over a second reads that stretch of the other partitions. This was not timed.
A search covers at most two million records. Past that, the first question fails the task with the cure, and the others send their records to the dead letters. No test reaches that limit.

## What is left

These are known from reading only. Each needs a wrong clock and a moved key, and is silent.

- A raise of under a second is not looked into, nor one of over an hour, which a broker's default does not let a fast clock cause.
- The later record may be sent and written between the older one's search and its write.
- A move is missed if compaction has removed the first hour of the added partition.

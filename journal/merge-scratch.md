# What a merge may take

## The problem

A merge took everything from one arena, which lasted until the merge was logged. With part numbers that was [2.7 times the index](bugs/merge-passes-index-memory.md), outside any limit.

## What was done with each part

| part | grows with | now |
| --- | --- | --- |
| The dictionary's blocks, their starts, the terms' hashes, further keywords | The text | Written once and read in order, so they spill in checked chunks when the budget has no room. |
| The postings under one first byte | The text | Folded into a bitmap for each open start when their array is full. They need no file. |
| The table of terms | The terms, at 5.3 bytes each | Stays in memory, and is counted when merges are sized. |
| Numbers | The listings times the fields | One field at a time. The shared rows served an order that is no longer written. |
| Ids' hashes, vectors' cells, the second edition's order | The listings | An arena for each step, closed after it. |
| Where each listing went | The listings, at 12 bytes each | All that lasts until the merge is logged. |

`MergeMemory` reckons 64 bytes a listing and 6 a term. The policy chooses no inputs that need over an eighth of the budget, or 384 MiB. Large merges wait while together they would need half as much again.
A single segment must be rewritten whatever it needs, and then loaded segments give way.

## What it costs

`SegmentTiming` gave these CPU times, in µs a listing, in two runs of each on a busy machine. Nothing spilled in them.

| | before | after |
| --- | --- | --- |
| A flush of 1,000 | 6.8 and 8.1 | 6.3 and 7.3 |
| A merge of 1,000 | 5.0 and 6.9 | 4.8 and 5.2 |
| A merge of 200,000 | 3.4 and 3.4 | 3.7 and 3.6 |

The small sizes show only noise. The large merge may be 7% dearer, though its time now includes freeing its scratch space, which it did not before.

## Not chosen

- **Mapping the scratch space from a file** would have covered every part at once. A page that came back changed would go into a segment under a sound checksum, and from there to every node.
- **Building the table of terms in passes.** A bucket depends on all the overflows before it, so a window of buckets does not give the same bytes.
- **Always spilling.** A node with memory to spare would write a third more for each merge, for nothing.
- **Failing a merge whose spill finds the disk full.** It may be the merge that frees the disk. The chunk stays in memory instead.

# The first patches to a large segment

**Problem.** A segment's first patch allocates tables of 4 or 8 bytes a listing, in huge pages. Patches fall at random, so the first record or two touch nearly every page, and the loop waits while the kernel clears them all.
[At 25M listings](search-across-partitions.md) that took 14 to 101 ms. A merge's output meets the same when it has gathered too few changes to be prepared off the loop.

| option | outcome |
| --- | --- |
| Touch the tables when the segment is opened | Reasoned. Nobody knows yet which fields will be patched, and a catalogue that never patches would pay 12 to 24 bytes a listing. |
| Touch them in the flush, before the record | Reasoned. It would spare only the builder. |
| Small pages for ever | Reasoned. Filters on price and stock read these tables at random, which is why they have huge pages. |
| **Small pages at first, which another thread moves to huge ones** | Built, as `HugePages.allocateGradually`, for tables of 2 MiB or more. The table of deletes uses it too. |

The move (`MADV_COLLAPSE`) takes the lock that a further `mmap` needs. So it starts 200 ms late, when the record has made all its tables.

`experiments/FirstPatches.java` has ten segments of 2M and patches two fields. The builds took turns on a crowded virtual machine, three runs each.

| ms | the first record, before | after | the next 99 together, before | after |
| --- | --- | --- | --- | --- |
| 60 patches a record, as one of 20 partitions gets | 226, 12, 11 | 10, 11, 8 | 122, 16, 18 | 39, 26, 30 |
| 1,200, the whole stream | 12, 577, 632 | 28, 63, 34 | 63, 75, 69 | 288, 423, 294 |

I had expected a gain in every run. But clearing 240 MB takes only 11 ms when the kernel has huge pages at hand, and then the small faults cost more in all.
The gain is in the other runs, where the pages probably had to be compacted or fetched from the host. We took the bounded stall.

# The journals of old snapshots wait on the disk

## The problem

A pin keeps every snapshot from its own on. So one slow export kept the deletes and patches of every segment that was merged away while it ran, on every node: 12 to 25 MiB a second under a feed of prices.
[Nothing counted that against anything](bugs/export-holds-journals.md). The export itself needs only the journals of its own snapshot. The rest belong to snapshots that somebody *may* read.

## Options

| option | verdict |
| --- | --- |
| Give up old snapshots at a share of the budget | It is ten lines, and would cut an export after about 20 s in the case that showed the bug. Kept only as the last resort. |
| Map the journals from a file, over the same addresses | No reader would have to know. But a mapped page can come back changed, and a price would be served unchecked. The simulator could not run it either. |
| Drop the `ValueLog`s and columns, which only speed searches up | By their sizes that is two thirds. What is left still grows with the pin's age, and caches hold references to both. |
| Write out the patches, and replay them for a reader | A quarter of the disk. But stamps must come out the same, undone patches included, and hundreds of manifests point at the old objects. |
| **Write out the memory as it is, and read it back to the same addresses** | Chosen. It knows nothing of what it holds, so a new kind of table is covered too, and what comes back is checked. |

Only the last was built.

## How it works

A file's journals lie in one `SwappableArena`. `JournalSwapper` picks files that have no segment in the newest state, and that no pinned snapshot and no job uses, the longest idle first.
It writes their blocks that are not all zeros to a scratch file, and gives the pages back to the system.

Memory that is swapped out reads as zero, so a missed path would give wrong answers. Hence the guard is in `Deletes` and `Patches` themselves, and at the start of each `SegmentAccess` for those who have kept a column.
It costs a load and a branch. The swapper *offers* an arena and then looks for pins, and a reader pins and then looks at the offer, so one of them sees the other.
The simulator runs all of this unchanged, since half of its processes have next to no index memory.

Old journals may keep half of what is unused, so a node with memory to spare writes nothing. One that a reader has brought back stays for 10 s, since a partition's export holds no pin between its asks.

Snapshots are given up only if the budget has run out, and over a quarter of it is in old journals that are being read or have no room on the disk.

## What the first version missed

- **A restart** replays the log from the oldest snapshot, and made every journal again before any timer ran. `JournalSwapper.replay` now swaps as it goes.
- **The log's last file** is never retired, and its small segments share one arena. With 200 numeric fields they take a hundred times the file's size, export or not. The log now leaves such a file.
- **`PagePool` zeroes what is given back,** which would have touched every swapped page as an export ended. It now skips units that are zero.
- **Small disks.** Swapping first took half of what old snapshots may have, again and again. It now keeps to half of what writes and merges do not need.

`SmallDiskTest.aCatalogueOfHalfTheDiskIsRewrittenForEver` failed with the first versions, though its primary never swapped: a standby's jobs drew other dice, and a slow checkpoint then filled the primary's disk.
Of 16 seeds 3 failed so, and 1 with swapping taken out, so that weakness is older. The scenario's own seed passes now that less than 64 KiB is never swapped, which is no cure for it.

## What it costs

The script's case is 400,000 listings, 100,000 patches of four numbers a second, and a budget of 1,152 MiB. Both nodes shared four cores.

| after | index memory, MiB | resident, MiB | old segments and log, MiB | all disk, MiB |
| --- | --- | --- | --- | --- |
| 50 s | 525 | 1,730 | 325 | 796 |
| 140 s | 798 | 2,029 | 1,861 | 4,262 |
| 230 s | 979 | 2,242 | 3,488 | 7,988 |

That is the standby. So the disk that a pin holds more than doubles there, by about 200 bytes a patch. `--max-pinned-bytes auto` follows the free space, and so allows for it.

The finished version was run for 175 s of the script's 280, for lack of disk. After 17M patches the nodes had taken 2,214 and 2,257 MiB at most, where 0.6.0 took over 3,700 after 10M.
The guard's cost to a search was not timed.

Compression was tried on 300 MB of such a file, in blocks of 16 KiB. LZ4 left 63% at 250 MB/s, and deflate 48% at 78 MB/s. That is 8% or 25% of a core on a node that is already short of something, so neither is used.

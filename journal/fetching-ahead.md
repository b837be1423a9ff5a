# Fetching ahead, and passing chunks on

## The problem

[A paused node never caught up](bugs/paused-node-never-catches-up.md), and [a follower stalled at each large merge](bugs/follower-stalls-at-merges.md). Both logs stood still for the whole copy of a file.

All runs here had five cores for all their processes, on a machine with a load of 60 to 150 and a shared disk. So they show what changed, and not what a node can do.

## Where the time went

Three nodes took 13,600 puts of 3 KB a second, and one standby was paused for 6 s. In the next 32 s its log waited 16 s for files of 97 to 331 MiB, counting only waits of over 250 ms.
Each came at about 175 MiB/s, and the node used 0.9 cores. So it was short of neither link nor processor. It did one thing at a time: assemble a chunk, go to the loop, write it, go to the loop, and replay only between files.

## The options

| option | outcome |
| --- | --- |
| A larger window of records | A large merge's record lies seconds after its inputs, which is hundreds of megabytes on the heap. Not built. |
| Fetch the files ahead whole | It needs no inputs, but it takes three to five times the bytes. A node on a link that only just carries the recipes would then never gain. Not built. |
| Skip outputs that a later merge has replaced | The log would no longer be complete, on which takeovers, pins and repairs rest. Not built. |
| Put the files among the offers | It needs no new member, and 0.6.0 would heed it. But a child reports the offers that it holds, and the gate takes that for a standby that is busy with new merges. Not built. |
| **Name the files in an `Outlook`, and begin each once its inputs are here** | **Chosen.** The inputs come as long before the record as the merge took, so the node has the overlap that the primary had. |
| **Assemble eight chunks side by side, and write those that are ready in one job** | **Chosen.** |
| Park the asks for a chunk that has not come yet | The asker could not tell a slow source from a dead parent, and would leave a sound one. Not built. |
| **Say in the outlook how much of an arriving file can be read** | **Chosen.** The child asks for no more, and trails by one heartbeat at each hop. |
| The source waits for a follower's copy | A follower must never delay a merge. Not built. |

The two that concern a node behind were not timed apart on real processes. Each has a scenario that fails without it.

## How it is shaped

- **Three files of each size.** The next dozen files would all be small ones whose inputs have not come, and the large one that matters lies a hundred files further on.
- **A file that lacks its inputs leaves its turn to the next,** and holds one chunk meanwhile.
- **A full link gets one chunk at a time** of an outlook's file, and such a file never counts as a stalled parent. Fetching ahead gains nothing where the link is the limit.
- **They take a quarter of the free disk at most,** and none of one that is short, so that the file which the log needs finds room.
- **Bytes that are passed on have not been verified.** Each node checks the whole file as before, and holds nothing until then. A wrong chunk now costs a second copy at every hop below it.
- **The last chunks are readable while the file is sealed.** Otherwise each hop's sync, load and warming would still follow the last's.
- **A far window has 32 chunks while recipes halve them,** which is no more bytes than 16 whole ones. That allows 240 MB/s at 70 ms, about the pace of the source's own standby.
- **A copy that gives way asks for nothing while it writes,** as before. At first it did, and `CopyTest` then waited 55 ms behind a copy's chunks, where 50 are allowed.
- **0.6.0** ignores the outlook and gives none. Under such a parent a node gains only the chunks side by side.

## Slowing the feed

Writes were shed only for a listed standby that was losing narrowly. One that had been dropped got no help, though without it three nodes cannot fail over.

Now, while the group has one standby, the primary compares over 10 s the records that such a child took with those that it committed. At 0.75 to 1.1 of the feed, and over 3 s behind, the child is awaited for as long as it gains.
That uses the same patience, so writes are refused as `overloaded` for about three tenths of the time. A slower child would not gain even so, and costs writes nothing.
The rate of the last quarter second, by which listed standbys are judged, would not do: a node that is behind stands still at every large file.

## What it gave

| a standby pauses for 6 s, 14,000 puts a second offered | taken meanwhile | back under 1 s of lag | its cores |
| --- | --- | --- | --- |
| Before | 13,600 | Not in 40 s. It stayed 3 to 6 s behind. | 0.9 |
| After, three runs | 11,400, 8,600 and 11,100 | After 6 to 8 s | 1.3 |

The feed was slower while the node caught up, since they shared the cores, and builds ran beside two of the runs.
A node of 0.6.0 under a new primary came back too, at 6,000 a second.

| a follower on the same machine, 4,000 puts a second for 50 s, one run each | largest merge | its standby's lag: p50, p99, most |
| --- | --- | --- |
| Before | 273 MiB | 0.11, 1.89 and 2.36 s |
| After | 265 MiB | 0.11, 0.31 and 0.43 s |

No real run had a distant follower, or a merge of gigabytes. The shedding for a returning node was shown only in the simulator.

## What remains

- A link that is slower than the source's own copy still stalls a follower for the difference. Only a source that waits could cure that.
- The builders of a split that borrow their files get each only when the lender has all of it.
- Small merges are still made one after another, since their inputs come just before their records.

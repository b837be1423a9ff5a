# Old snapshots on the heap

**The problem.** Pins were limited by age and by bytes on disk, and a commit of one listing takes little of either. But each kept snapshot
holds its own small open segment, with objects for every column of the schema. One slow export and one writer of single listings, on two
nodes with heaps of 1 GiB, gave this live heap on both (`jcmd GC.class_histogram`, a busy 32-core machine):

| 211 fields | 15 s | 47 s | 98 s | 194 s |
| --- | --- | --- | --- | --- |
| Before | 98 MiB | 392 | 933, with 26,896 snapshots | not run |
| After | 76 | 129 | 126, with 2,919 | 140, after 44,241 writes |

That is 36 KB a snapshot, and with 12 fields it was 3.8 KB. The export ended whole in the second run.

| option | verdict |
| --- | --- |
| A third limit at the primary, which logs `RECLAIM` | The simplest. But the export above would die after 15 s, nodes' heaps differ, and a restart replays all the snapshots before any primary can act. |
| Rebuild an old snapshot from the log when it is asked for | Replay appends to journals that all snapshots share, so it cannot be run twice. |
| Make a snapshot smaller | Worth doing, but it bounds nothing. |
| Each node evicts snapshots that nobody is reading | Chosen. An export needs one snapshot, not the 26,000 after it. |

The price is that an evicted snapshot cannot be moved to: a second export whose node dies may get `too_stale` elsewhere.

**Details.** The oldest snapshot stays, since the checkpoint is written from it. So do 16 to 32 evenly spaced ones. Without them the reclaim
point could only jump from the oldest to the newest few, and would take with it the log that a slow replica needs. They are chosen by
position, so nodes agree on them without a message. The heap is estimated, not measured: the JVM's own figure lags and counts garbage.
Parts are counted once however many snapshots share them, and that table also answers a peer's request for a file, which used to walk
every part of every snapshot on the loop.

**What eviction missed.** The histogram after 44,000 writes still showed 10 MB that grew with the log: an `Extent` and four of the arena's
clean-up nodes for each record. Only moving the oldest snapshot frees those, so they are counted too, and may take half the share.

**Waiting reads.** Each had its own timer, which the loop cannot cancel, and through it kept its snapshot for all of `wait_ms`: 13,532 answered
reads were on the heap at 30 s, with 2,900 reclaimed snapshots. They now share one timer, and at most one was.

## A primary that lacks the old snapshots

A primary chose the reclaim point among its own snapshots. One that was copied lately has none of the old ones, and knows neither their age nor
their size, so they lasted up to twice the limits. An image could carry a table of them, or replicas could report what is due. Both change a format
and fail in a cluster of mixed releases. Instead each serving replica runs the primary's own policy on its own snapshots. For the lease, which
only the primary knows, it logs a position that it does not have, and the nodes that have it work out the seq.

## A damaged segment

Loading took its memory before it verified the blocks, and was tried again every 250 ms. With the same bit flipped on both of two nodes, so that
neither could be mended, index memory grew by 19 MB a second, to 694 MB for 100,000 listings. A segment now keeps the memory of its first try, and the figure stayed at 2.7 MB.

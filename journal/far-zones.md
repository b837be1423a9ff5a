# A zone that is 70 ms away

With four of 13 machines 70 ms away, the stream crossed four times, one TCP connection carried 37 MB/s, a far node could be a standby, and everyone's
acknowledgements went from 43 to 475 ms at p99. `ZonesTest` shows the same in the simulator:

| | before | after |
| --- | --- | --- |
| Links of the tree that span the distance, 13 nodes | 4 | 1 |
| The same, 90 nodes | 42 | 1 |
| Far standbys | 1 | 0 |
| A log of 4/3 of what one connection carries | A far node falls behind | All stay ready |

On 13 machines at 60,000 updates a second, the delay was switched on under full load. The primary replaced its far standby after 5 s and called the zone far after 10. Until then the far
nodes fetched files with a near link's window, blamed one parent after another, and fell up to 4.9 s behind. After 27 s the stream crossed once, and no write then took over 460 ms to be
searchable there. Acknowledgements never moved.

## Which zones get a tree of their own?

| option | verdict |
| --- | --- |
| Every zone | Lost. It needs no measuring, but it deepens every large tree, and makes each standby its zone's relay. |
| Those that the operator calls far | Lost. Far from what? The answer changes with the primary. |
| Those that the primary measures as far | Chosen. Where no zone is far, the tree is exactly what was run at 1,000 nodes. |

The danger is a busy node that looks far, and reshapes the tree at the worst moment. So a zone's distance is the quickest of up to 16 answers from four nodes, less the
nearest zone's. The price is that a primary which is alone, with all others equally far, finds no zone far.

A gateway takes the last place of the main tree, so that no near node is below it. When it is lost it stays in the registry for 15 s. Its children turn to the
near nodes half a second apart, so that the first becomes the parent of the rest.

## The rate of one connection

| option | verdict |
| --- | --- |
| `SO_SNDBUF` | Lost. Linux caps it at `net.core.wmem_max`, often 208 KiB, and setting it turns off the tuning that reaches 4 MiB. |
| Telling operators to raise `tcp_wmem` | Lost. The default would stay wrong. |
| Four connections | Chosen. Chunks never needed an order. A far child asks for appends in any order and sorts them, so an older node is never sent them that way. |

A file from a far zone has a fixed window of 16 chunks. The adaptive one backs off at 4 ms of queueing, which on a long link is mere jitter.

## A busy zone was called far

In a fault run on starved cores, the primary took a zone on its own machine to be far. The quickest of 16 answers is no guard when all 16 wait for a core.

| option | verdict |
| --- | --- |
| The kernel's round trip for the socket | Reasoned. No load can raise its minimum, but behind a tunnel or a proxy it times only the first hop. |
| The quickest answer ever | Reasoned. A route that grows longer would never be noticed. |
| **The quickest answer, less the distance from it to the median** | Chosen. Distance delays every answer alike, and load scatters them. |

`ZonesTest.aZoneThatIsOnlyBusyIsNeverCalledFar` delays a zone by 10 to 200 ms, and failed before. A zone that is 70 ms away and up to 60 ms late is still found.
One whose answers scatter by more than its distance is found only once they are calmer. A delay that is steady for 12 s still passes for distance.

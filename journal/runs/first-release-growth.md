# Growth

What a node costs as the catalogue grows, under 60,000 reference updates a second. Heap and start-up are nearly flat. Failover stays under a second, though it took twice as long at 40M, where
memory was short. A search costs about three times as much at 80M listings as at 4M. [Sizing](../manual-0.5.0/sizing.md) covers larger catalogues.

These figures are of release 0.1.0 on the `reference` workload. [Performance](performance-0.2.0.md) has the current ones, on harder traffic.

Each figure is from one run, on 8 cores of a **shared** machine: see [Method](#method).

![Each figure against the number of listings](first-release-growth.svg)

## Figures

| | 4M | 16M | 40M | 80M, single store |
| --- | --- | --- | --- | --- |
| Wrong answers, of 1,000 checked | 0 | 0 | 0 | 0 |
| Index, GiB | 2.2 | 8.2 | 20.2 | 40.3 |
| Bytes a listing; with the log and old snapshots | 589; 1,270 | 546; 768 | 539; 572 | 538; 615 |
| Segments | 27 | 35 | 34 | 35 |
| Private memory, GiB, with 1.5 or 2 for the heap | 4.5 | 6.8 | 12.6 | 25.5 |
| **Live heap**, MiB: replica; primary | 37; 37 | 40; 38 | 35; 42 | –; 33 |
| **Start-up**, s: until it listens; until it serves | 2.3; 2.5 | 2.5; 2.8 | 2.5; 3.0 | 2.8; 2.9 |
| Until it is [ready](#starting-and-copying), s | 10 | 14 | 32 | 33 |
| **Failover**, s from the kill to a new acknowledgement | 0.33 | 0.37 | 0.70 | |
| An empty replica, s: until it serves; until it is ready | 4; 11 | 12; 21 | 35; 56 | |
| The primary's CPU, µs an update | 28 | 31 | 30 | 51 |
| A replica's cores for replay; while large merges arrive | 0.24; 0.53 | 0.24; 0.46 | 0.20; 0.42 | |
| Bytes an update: written; shipped | 894; 1,456 | 914; 1,525 | 834; 1,334 | 2,761; – |
| Send to searchable, ms: p99; longest | 37; 70 | 38; 90 | 94; 232 | 80; 216 |

The window starts ten seconds after the load, so it holds the load's last merges. They add to the bytes shipped, and at 80M, where 23 GB
were rewritten, to the primary's CPU and writes. [Scale](first-release-scale.md) has bytes shipped over ten minutes. In those ten seconds, which are not in
the table, the first patches met cold code and cold pages: freshness reached 3.7 s at 40M and 2.0 s at 80M.

### CPU for a search

In µs, for the whole process with HTTP, less what the writes take.

| class | 4M | 16M | 40M, single store | 80M, single store |
| --- | --- | --- | --- | --- |
| keywords | 65 | 89 | 157 | 651 |
| filtered | 92 | 130 | 222 | 417 |
| sorted | 75 | 116 | 224 | 472 |
| faceted | 116 | 161 | 222 | 359 |
| browse | 121 | 107 | 126 | 191 |
| get | 34 | 25 | 19 | 40 |
| **the mix** | **113** | **104** | **175** | **286** |

The shared machine shows: at 4M the classes average 77 by their shares of the mix. At 80M the first classes were timed while a large merge
ended; an earlier run with no writes gave 200 for keywords and 237 for the mix.

The 40M column is of the cluster's files, opened afterwards as a single store and driven by a plain client that checked no answers. In the
cluster's own run other programs had taken the page cache, that build still [read megabytes for each cold hit](../page-faults.md),
and the mix cost 8,200 µs.

## Starting and copying

A node serves, and can be a standby, as soon as it has replayed its log. It is *ready* once it has also loaded its segments, which takes time
in proportion to the index, and has rehearsed searches for about 10 s.

Start-up applies the deletes and patches in the checkpoint, so it grows with those. These runs had made at most 16M updates. An index that
has had a day of them was not measured.

The empty replica converged at every size with the default pin limits. During the 40M copy the primary took the full 60,000 updates a
second, and pinned at most 1.1 GB.

## Large merges

A merge retires at most 6 GiB, and [less in a small index](../manual-0.5.0/formats/store.md#flushes-and-merges). In the 80M run, merges made segments of
5.7 GB, and the longest wait to be searchable was 216 ms. That store has no replica. The largest segment shipped during a measured window was
under 3 GB, with a longest wait of 232 ms.

## With too little memory

See [Memory](../manual-0.5.0/memory.md#what-it-costs). Release 0.1.0 answered 304 searches a second in place of 9,820, with the 80M store in a control group of a third of its index.

## Method

    bin/tessera-bench grow --workload reference --listings 4000000 --updates 60000 --warm-up 10s --duration 40s --class-time 4s

This loads three nodes, holds the write stream, and then puts one node through its trials while the stream goes on: each class of search
from 16 clients, a restart, a wipe, and a kill as primary. Sizes that share an `--out` are plotted together. `--cap COMMAND` adds a last round
of searches behind a command that limits memory. `--to` and `--coordinators` use two nodes that you have started, as these runs did.

The single store is the real store and HTTP server [with no standby](../one-large-store.md).

| | |
| --- | --- |
| Machine | A virtual machine with 32 AMD EPYC cores and 125 GiB, at a load of 20 to 80 from other work. The nodes, the coordinator and the driver shared 8 cores. Its memory, caches and disk were shared with the rest. |
| Disk | Virtual, ext4, with 8 MiB of read-ahead. 80M listings were what our share of it held. The third node's files were in memory. Restarts did not empty the page cache, except for the capped one. |
| Windows | 40, 50, 100 and 180 s. |
| Commits | `062ddc8`, but `70fd05f` at 40M, whose search is about a sixth slower. |
| Memory at 40M | The primary had 2 GiB of `--index-memory` and the third node 0.5 GiB. The third node was a standby when the primary was killed. |
| Pins of the single store | A limit of 24 GiB, and no lease. |

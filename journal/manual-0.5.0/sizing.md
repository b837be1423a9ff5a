# Sizing

This page rests on [one run of 400M listings](../runs/performance-0.2.0.md#400m-listings) of about 540 bytes, under 60,000 updates a second. Figures marked † are worked out, and were not run.

## Partitions and rows

1. Take one [partition](partitions.md) for each 17M listings. Give each of its nodes 8 cores, 32 GiB of memory and at least 25 GB of local disk.
2. Take one row for each 8,300 plain searches a second. A row can answer 12,400, but is then full. A full results page costs as much as eight plain searches.
3. Take at least three rows, so that writes go on when a node is lost.
4. Add three or four machines for the primary's group and the coordinators. The primary uses one core, and two in a first load.

| listings | partitions | listings in each | a node's cores, memory and disk | first load | cores in a row |
| --- | --- | --- | --- | --- | --- |
| 400M | 24 | 17M | 8, 32 GiB, 25 GB | 12 minutes | 192 |
| 1 billion† | 60 | 17M | 8, 32 GiB, 25 GB | 31 minutes | 480 |
| 2.5 billion† | 64 | 39M | 16, 64 GiB, 60 GB | 77 minutes | 1,024 |

150,000 searches a second fill 12 rows†, and take 18† with room for failures. Only two and three rows have run.
Rows add no work for the primary, and a builder ships its log to at most four nodes.

A search and an acknowledgement each wait for the slowest partition, so their tails grow with the partitions. More than 24 have not run.
The last line assumes that a search's cost grows as the 0.6th power of a partition's size, as it did from 4M to 40M.

## A replica's memory

Bytes for each live listing at 40M, from `tessera_index_memory_use_bytes`. Merges keep the deleted share under 20%.

| | 6% deleted | 12% deleted | 20% deleted† |
| --- | --- | --- | --- |
| Searched parts of segments | 229 | 246 | 270 |
| Deletes and patches | 37 | 48 | 62 |
| Derived tables, as far as a short budget lets them grow | 24 | 24† | 24 |
| **What should stay in memory** | **290** | **318** | **356** |
| Stored listings, which need not | 373 | 401 | 441 |

With memory to spare, the tables grow to about 150 bytes, which makes typing cheaper. A partition of 17M then takes 13 GB in all. The heap does not grow with the catalogue, and `-Xmx4g` was enough.
[Memory](memory.md#what-it-costs) says what it costs to have less.

## Disk, network and times

| for a partition of 17M | |
| --- | --- |
| Disk | 9.6 GB after the load, and 11 GB with 7% deleted. Merges and pins need the rest. |
| The primary's link | 13 MB/s each way. A first load takes 360. |
| Killing and starting every node, until all are ready | 32 s |
| An empty node, until it is ready | 70 to 125 s on an idle cluster, and 140 s under load |

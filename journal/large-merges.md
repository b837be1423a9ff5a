# Large merges, and how large a segment should be

## The problem

A first load of 80M listings left fifteen segments of 2.86 GB, and none larger. That is two rounds of merging 32, and just over half of the
5 GiB that a merge could retire, so no two would ever be merged. 400M listings would have been 75 segments, and no run had ever made a file
past 4 GiB.

## What larger segments buy

We lifted the limit on a single store of 40M listings, and let it merge under 60,000 updates a second, on 8 cores.

| | before | after |
| --- | --- | --- |
| Segments over 500 MB | 11 | 3, the largest of 20.4 GB |
| µs of CPU a search, reference mix through HTTP | 175 | 131 |

So a large segment adds about 5 µs to a search. We had expected more: most of the growth from 4M to 40M is longer lists, not more of them.
The merge took five and a half minutes on one core. The process grew by 4 GB of scratch space, and by 9 GB more while the output was
loaded beside its inputs. Installing it held acknowledgements for at most 327 ms. These are single runs, and their answers were not checked.

| limit | outcome |
| --- | --- |
| 5 GiB | Loaded segments never merge. |
| **6 GiB** | **Chosen.** They merge in pairs, which halves their number. It is the most that our disk could test at 80M listings. |
| 24 GiB | A quarter off a search at 40M. But it needs 45 GB of free disk, a pin limit of 96 GiB and 13 GB of spare memory, and we could not try shipping such a file to a standby. It is the first thing to try on production hardware. |

## The bug that it found

Seventy seconds into that merge the store began to refuse every write, and went on for four minutes, with nearly 40 GB of disk free.

A merge reserved room for its whole output until it ended, and the rule for starting another was "twice all reservations is free". What the
large merge had written counted both as used and as reserved. Once it had written enough, not even a merge of a few kilobytes could start.
Small segments piled up, and writes were refused as `overloaded`. By the arithmetic, the default limits allow the same with a few large merges
at once on a disk that is filling. Now a reservation follows its file, and only the unwritten part counts (`RoomTest`).

The full-disk tests had not met this because their merges end in one step.

## For partitions of 100M listings

Such a partition is about 61 GB, so 6 GiB would leave ten to twenty large segments. The limit is now a fifth of the index, from 6 GiB up to 12. An output is loaded beside its inputs, and so no node needs a greater share of spare memory than one of 30 GiB did.

A disk of 18 GB allowed 60M `tiny` listings in a lone store, on five crowded cores. For that run the limit was set to 12 GB.

    bin/tessera-bench aged --variant tiny --listings 60000000 --updates 15000 --age 420s --writing --threads 1 --keep

| one run | |
| --- | --- |
| First load | 181,000 a second |
| A merge into one file of 8.9 GB, under 15,000 updates a second | About 130 s, and the updates kept their rate |
| `market` searches on one thread, p99; before that merge | 4.3 ms; 6.8 |
| The checkpoint, after 7M updates | 43 MB |
| Opening it again: serving; loaded | 7 s; 16 s |
| Of 20,000 listings drawn from the load | 121 were gone, and the updates include deletes. Each of the rest was found by its id, and by its title and seller. |

No file of that size has been copied to another node. We read every cast to `int` in the code of copies, checkpoints, repairs, backups and patches, and none is of a large file's length or offset.
A segment cannot hold 2^31 values of one keyword field, which in 12 GiB would take listings of little but one-letter tags.

**Reading found one flaw.** A segment was rewritten once its journal had 128 bytes a listing, but a journal took no patch past 1 GiB. So from 8.4M listings on it filled first, and every further change of a price indexed its listing again.
Both limits now come from `PatchPolicy`: a journal may take 4 GiB, and is rewritten at half of its room. No run has filled one.

**Checkpoints are still written whole.** Their size follows the patches that merges have not yet folded, and not the listings. They are written at 1 MB/s, or when they free sixteen times their size, so 1.2 GB would be written every 20 minutes and a restart would replay that much log.
An incremental format was not built, and one builder's load rate is as it was.

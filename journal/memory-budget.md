# One budget, and what stays on the disk

## The problem

A replica with memory for a third of its index was 30 times slower, and the budget did not say what a node would take. Deletes, patches and the
typo vocabulary were outside it. Stored listings were left to the page cache, so a cold hit was a page fault on a socket's thread, twenty in a row.
A copy lasted as long as its file, so old snapshots kept memory that the newest needed, and after a new field the old editions kept theirs until they were merged.
A segment that was not loaded had no derived tables, which made its facets four times slower.

## Reading cold listings

A 1.1 GB file, random reads past the page cache, on a busy virtual machine:

| | reads/s | µs of CPU a read |
| --- | --- | --- |
| `pread`, one thread | 8,650 | 30 |
| `pread`, 32 threads | 86,000 | 18 |
| Linux AIO, 10 at a time, one thread | 37,000 | 7.4 |
| **The same, 8 threads** | **107,000** | **8.5** |

Most of the cost is telling the virtual disk and being woken, which a batch pays once. We did not try `io_uring`, which container runtimes often forbid.

| option | outcome |
| --- | --- |
| Leave them to the page cache, with `mincore` and `MADV_WILLNEED` for each hit | Reasoned. A system call for every hit, under the lock that unmapping holds; a page brings a dozen cold listings along; and merges flush it. |
| Keep the front of each segment, which is its most popular listings | Reasoned. It needs no table, but pages sorted by price have other hot listings. |
| **A cache of single listings, and direct reads** | Built. A wrapping log with a table of tags, as in MICA, so that it can shrink and needs no lock to read. |
| Throw on a cold hit, and search again on a pool | Reasoned. Most pages have one, so most searches would be done twice. |
| **Write the answer with gaps, and fill them in on a pool** | Built. A hit's overlay and place are taken at once, so filling needs nothing of the segment but its file. |

Mapped listings count in the budget although they are not the process's own. Otherwise the node could not know that they fit. The sampled
`mincore` stays for when the kernel has evicted them anyway, and such a listing now takes the same path as any cold one.

## Taking a copy back

| option | outcome |
| --- | --- |
| One memory for the loaded and the cached state, from which cold blocks are dropped | Reasoned. The most gradual, and tables would survive. But a reader that had been overlooked would read zeros and answer wrongly. |
| **Close the copy's own arena, once its readers have left** | Built. A reader that was overlooked gets an exception. |
| An arena for every copy | Reasoned. Closing one stops every thread, and fifty segments come each second. Small ones share their file's until memory is tight. |
| Load it again when there is room | Not built. Tables would point into the old arena. It also ends any going to and fro. |

A search counts itself into the store's `Visits`, which is two atomic writes. A merge would block that for minutes, so it holds its own inputs. An export
is a visit for each slice, and plans afresh if a segment went between two.

## Tables for segments that are not loaded

What a cached reader has read is as sound as a loaded copy, so such a segment now has one reader that all searches share, with the usual tables.
That broke an assumption that nobody had written down: a list's bytes are required once, when it is opened. The term cache and the merged prefix
lists kept places and open lists from earlier searches, whose blocks had since been evicted. We found both by reading, after a run of 40M listings had
shown nothing. `CachedSearchTest` now repeats each search through the shared reader with the cache emptied in between, and failed at once.

The simulator found another: planning opened a segment's next edition on the loop, and so a damaged one ended the process.

## What it gives

40M `market` listings, 23 GiB, in one process with no writes. The machine's load was 50 to 120 on 18 cores, so these are CPU times of single runs, and rough.

| step | budget | µs a search | all in memory, just before or after |
| --- | --- | --- | --- |
| First build: each block read by itself | a third | about 4,500 | |
| A list's blocks read together; runs of blocks filled and dropped in one call | 36% | 2,650 | 472 |
| The lists of all segments, a batch of values and a page's offsets together | 33% | 2,570 | 633 |
| Tables may take an eighth of the budget | 54% | 932 | 472 |
| Tables past 1/16 may not push a segment out, and 20 s more to warm | 50% | 519 | 472 |

The last two rows differ by more than that change explains: the first was still filling its caches, and the load differed.
At a third, half of the CPU still goes on reading blocks. Of that, 31% is the lists of a prefix's words, which are opened one at a time, and 17% is ids and ranks that break ties.

We expected stored listings to be the problem at a third, as they are at half. They were 4%. Three quarters was lists, since opening one requires all of it.

Over HTTP and under writes, at 6M listings, a replica with its listings on the disk answered 51% of the searches, and one with half of its index 9%. We had expected the
figures above. Half of that index left room for only 55% of the searched parts, since journals and retired copies took 700 of 1,900 MiB. We suspect, and did not measure, that
the rest is churn: a merge's output that is not loaded starts with no block cached and no tables, though it has just been in memory. Filling the cache from it as it arrives is the first thing to try.

When everything fits, the added code is under 0.5% of a profile of searches at 1M listings. Running the two builds side by side showed only the machine's noise.

## Restarts and copies

Loading now reads a large file with `pread`, on all cores while the node is starting. 40M short listings, 11 GB in the page cache, at a load of 27 to 50:

| seconds from the start | serving | loaded | ready |
| --- | --- | --- | --- |
| 0.1.0, restart | 2.6, 3.0, 2.8 | 4.9, 6.0, 6.2 | 12.5, 19.6, 18.5 |
| Now | 5.6, 3.8 | 6.4, 3.9 | 26.5, 24.8 |
| 0.1.0, empty replica | 30 | 33 | 44 |
| Now | 37 | 39 | 59 |

We had taken loading for most of a restart. It was 3 s, and is under 1. The rest is the rehearsal, which now goes through HTTP and ran to its limit of 20 s
every time, and a copy, which now gives way to its source's shoppers. So a node is ready later than it was, and what is left to try is compiling sooner.

## Not tried

Denser lists. By arithmetic Elias-Fano saves about 40 bytes a listing, but a probe would no longer be one vector compare, and 350 bytes a listing is met without it, but for the last few per cent of deleted listings.
Requiring only the part of a long list that a search reads is the next thing to try for a third.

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

RESULTS

## Not tried

Denser lists. By arithmetic Elias-Fano saves about 40 bytes a listing, but a probe would no longer be one vector compare, and the target was met without it.
Requiring only the part of a long list that a search reads is the next thing to try for a third.

# A page fault reads too much

## The problem

Every earlier measurement had its files in memory. The first store that did not was one of 80M listings (42 GB). Its writes stalled for
over 5 s as soon as the reference updates began, and with its memory capped at 13 GiB it answered **7 searches a second**, at 244 ms of CPU
each. The first write test after that showed why: 7,700 updates a second were reading 1,200 MB/s from the disk.

A fault on a mapped file reads the device's whole read-ahead window around the page. That is 128 KiB on many systems, and 8 MiB on this
one. A hit's stored listing is 300 bytes. So each cold hit evicted 8 MiB of useful pages, which made more hits cold.

It is not only for small machines. A cluster of 40M listings with every segment loaded whole fell to 375 searches a second when other work
on the machine took its page cache: the stored listings alone were enough.

## Options

| option | outcome |
| --- | --- |
| Tell operators to lower `read_ahead_kb` | Reasoned. At 128 KiB it is still 32 pages for one, and a note is no fix. |
| `MADV_RANDOM` on segments | Reasoned. Merges, exports, loading and the scrub would each need a read-ahead of their own. |
| A second mapping, advised random, for searches | Reasoned. A loaded segment is one object for searches and merges alike, so the choice would have to be passed through every read. |
| `pread` for stored listings | Reasoned. Twenty system calls for each search, also when all is in memory. |
| Ask for the exact pages before a scattered read, when pages have lately been missing | **Built**, as `Paging`. |

`MemorySegment.isLoaded` and `load` are `mincore` and `MADV_WILLNEED`, so it needs no native call. One scattered read in 64 asks whether
its page is there. After a miss, the next 4,096 of that segment all ask. Scans do not ask, and keep the kernel's read-ahead.

| 80M listings, 13 GiB, cold, 60,000 updates/s offered | taken a second | read from disk, MB/s | ack p99, ms |
| --- | --- | --- | --- |
| Before (`5f1b497`), third period of 5 s | 7,700 | 1,343 | 1,196 |
| After, fourth period of 5 s | 62,600 | 25 | 73 |

The second row also has the [block cache](block-cache.md), through which the primary finds ids, and followed 40 s of searches. We did not
separate these. That page has the searches.

## Left undone

`load` waits for its page, so a search fetched its cold hits one after another. They are now [read together](memory-budget.md), off the socket's thread.

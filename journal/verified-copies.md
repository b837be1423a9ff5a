# Never serving a byte that went bad later

## The problem

Blocks were verified at their first use and trusted afterwards. But a segment is a mapped file: a page can be evicted and read back from
a disk that has rotted, and anything that writes to the file shows through at once. The `flip` fault broke a promise that way four times,
in exports ([fault runs](fault-runs.md)). Stored listings and exports were then made to verify anew. Searches, gets and the primary's
look-ups were not, and a look-up that misses a listing writes a duplicate to every node.

## Options

| option | outcome |
| --- | --- |
| Forget what was verified every few seconds | Reasoned. It narrows the window and does not close it. |
| Forget when the kernel has read pages back, by its fault counters | Reasoned. It misses a write to the file, and a page that another process read in. |
| `mlock` what is verified | Reasoned. It stops eviction but not a write, and needs a limit raised. |
| A file lease or inotify, to hear of writes | Reasoned. It answers our own way of injecting damage, and not rot. |
| A checksum in every cache line | Reasoned. A new format for every structure, and a cost in every inner loop. |
| Verify every block that a search used, before and after | **Built.** Exact, and nine times slower. |
| Copy into private memory, verify the copy, read only that | **Built.** Exact, and free, while the copies fit. |

Both that were built ship. A node loads what fits in `--index-memory`. The rest was read in place, until the [block cache](block-cache.md) took over
its searches.

| µs a search, mean / p99, three runs | | | |
| --- | --- | --- | --- |
| Trusting the first check (wrong) | 90 / 673 | 67 / 491 | 67 / 493 |
| Loaded | 103 / 816 | 64 / 497 | 71 / 547 |
| In place, 16 KiB blocks | 690 / 2,322 | 569 / 1,920 | 704 / 2,666 |
| The same, later | 557 / 1,890 | 635 / 2,234 | 691 / 2,494 |
| In place, 4 KiB blocks, beside those | 587 / 5,738 | 408 / 2,177 | 325 / 1,621 |

`tessera-bench search --listings 2000000 --alone` at `4ae6f94` and its parent, with the rows of one column running at the same moment on
a machine at a load of 50. We expected the copies to be *faster* than the file, since they get huge pages and the prototype gained 12%
from those. At this size they were not.

## Details that mattered

- **Checking only before use is not enough**, even for one search: the byte can change between the check and the read. Damage stays, so a
  check afterwards is exact. The check before is kept so that damaged bytes seldom send the code astray, and whatever it throws when they
  do is replaced by the checksum's failure. With the second check removed, `LateDamageTest` gets a wrong answer at byte 2,195.
- **"Damage stays" stopped being true** when nodes learnt to mend a file in place: a long read could see the bad byte and then confirm the
  mended one. This was found by reading the two changes side by side, not by a test. A reader now also fails if its file was mended meanwhile.
- **An export** holds its lists open for minutes, so confirming would re-read all that it had ever read, for each slice. It plans afresh after
  each slice that had a listing. Doing so after every slice would never get past a long stretch with no match.
- **Forgetting the guard is slow, not wrong.** A segment that is read outside a `Reading` verifies the block at every access.
- **The copy is whole, not block by block.** A lazy copy would leave a test in every read, and a race between two threads filling one block.
  Large segments are copied by the job that already reads them for their checksum. After a restart they are loaded in the background.
- **A whole copy was never evicted**, until the [memory budget](memory-budget.md). We thought that a buffer pool would need readers to pin blocks. The [block cache](block-cache.md) does without.
- Stored listings, which are most of the bytes, stay in the file. Each has its own checksum.

# Searching what does not fit in memory

## The problem

A segment that could not be [loaded whole](verified-copies.md) was read in place, and each search verified every block that it used twice.
That was a cliff: one segment too many for `--index-memory` made searches many times dearer. And loading whole is a poor use of scarce
memory, since a search stops early and reads mostly the front of its lists. The rule to keep is that a damaged byte is never served.

## Options

| option | outcome |
| --- | --- |
| Smaller blocks | Measured earlier: 4 KiB made reading in place about 1.5 times quicker, and changes the format. |
| A private mapping of the file, in which hot blocks are copied on write | Reasoned. One address range could mix verified and unverified blocks. But truncating the file drops even the private pages, and what is read back is then trusted unverified. |
| A buffer pool with a pin count for each block | Reasoned. Two atomic writes to shared lines for each of the hundreds of blocks in a search. |
| Read optimistically, and check afterwards that nothing was evicted | Reasoned. A search would have to be repeatable, with its deadline and half-written output. |
| Sparse private memory laid out as the file is, evicted by epochs | **Built**, as `BlockCache`. |

Readers already called `require` before using any byte. For a cached segment that now means: if the block's state is not *hot*, copy it
and verify the copy. The getters are unchanged, since a block lies at its own offset. Eviction marks every block *cool*, waits until the
searches that began earlier have ended, and frees what no search has made hot again. That one mechanism is both the replacement policy and
the proof that nothing is freed under a reader. Merges and exports stay in place: they are long, and would stop eviction or flush the cache.

| 2M listings in 12 segments, one thread, all in memory | loaded | cached | in place |
| --- | --- | --- | --- |
| µs of CPU a search | 35 | 51 | 395 |

The three ran at the same moment at `08cd517`, on a machine at a load of 80.

## What it took under a real cap

80M listings (42 GB) in a control group of 13 GiB, 8 cores, the reference mix, no writes. Each row is one run of under a minute from cold.

| step | searches/s | read from disk, MB/s |
| --- | --- | --- |
| In place, with the kernel's read-ahead | 7 | |
| The cache, and [exact page reads](page-faults.md) | 160 to 250 | 1,200 to 1,600 |
| Large segments not loaded whole, exact reads of checksums too, and more leeway over the limit | 990 | 400 to 900 |

- **Whole segments starved the cache.** Three of fifteen took three quarters of the memory. The small cache ran over its limit, searches
  fell back to reading in place, and those reads brought back the read-ahead. Now, once not everything fits, only small segments are loaded.
- **One thread could not evict as fast as the others filled.** Each `madvise` interrupts the other cores. With `tryLock` the cache sat a
  fifth over its limit. Readers now queue for the lock.
- **Evicting before a search began** threw out blocks that it was about to use. A unit test found that, not a run.

What remains is the disk. A third of this index is less than the workload touches; [the memory budget](memory-budget.md) is what
came next.

## The new risk

A byte that is read without being required used to be merely unverified. In the cache it is zero, and the answer is wrong with no damage at
all. `CachedSearchTest` therefore empties the cache before each search, and compares the mix and every timed feature with a loaded index.
It found no such byte. The tests of damage could not have: their segments are one block long.

# Bitmaps of frequent ranges

## The problem

Half of all searches filter on `stock > 0`, and stock is patched 20,000 times a second. Once any change of a number could be
[patched in place](price-and-stock-patches.md), that filter read a 4-byte cell and a written bit for each candidate, and then the
deletes: three lines, mostly misses. It was 8% of plain searches. An exact count listed every doc.

## Options

| option | why not, or why |
| --- | --- |
| The writer keeps a bit for "above zero" | It knows only that one range, and a node that is never searched pays too. |
| A bitmap for each thread, as in the prototype | Memory and upkeep times the threads, and no answer for an older snapshot. |
| One plain bitmap, valid for just the newest snapshot | A new snapshot comes every 20 ms. One count in twenty would be overtaken, and fall back to a scan. |
| **One bitmap of stamped words, advanced by searches** | Chosen. Two bits a listing. A reader that meets a later stamp tests just those docs in the column. |

The bit stands for "live and in range", so it replaces the test of the deletes as well. The first search of a snapshot reads the new
journal entries, a few thousand at most. A new segment's bitmap is built 32,768 docs at a time. A search that finds it behind, or
being advanced by another, reads the column.

Nothing names `stock`. A range earns bitmaps by winning a majority vote among the ranges that have none. A node has up to three such
ranges, and a segment up to four bitmaps in its life, since their memory is freed only with it.

## The trap

The deletes' stamped bits were stamped only when a bit changed. That is wrong here, because a bitmap passes over snapshots that no
search used. If a listing sold out and was restocked in between, its bit never changes, and a later search of the snapshot in between
would trust it. So every journal entry stamps its word. `RepeatedSearchesTest` fails without that.

## Measured

On an overloaded machine, so only ratios count.

| | |
| --- | --- |
| Exact count of what is in stock, 17M docs, a word at a time | 915 µs |
| The same, a vector at a time | 540 µs |
| With one dense list as well | 1,063, and 708 µs with vectors |
| Of a category that is a sorted list (the five largest) | 1,330 µs |
| Probing a bitmap that is out of the cache: in the loop that compacts; after a loop of loads | 19.6; 12.9 ns a doc |
| The same in the cache | 1.9; 2.4 ns. So the loop of loads is used only for scattered docs. |
| Marking in one pass and compacting in another; collecting a mask of 64 results | 17.8; 19.0 ns. Lost. |

Bitmaps and patched cells under 8 MiB used to lie in small pages. In a virtual machine that doubles a dependent miss (204 to 391 ns).
Rounding them up to huge pages from 256 KiB took 5% off the mean of all but typing searches, for under 2 MiB each. Doing so for every
allocation made typing 8% slower.

# Narrow ranges of a patched field

## The problem

Timing every feature by itself, on an index aged under writes, found one that was a hundred times slower than the mix. Ten cents of prices, with no
words, ran at 400 to 465 searches a second on four cores with 4M listings. It lost to OpenSearch even at 300,000 listings, 8,100 to 12,200.

A segment orders its listings by the value that they were written with, and a [patch](price-and-stock-patches.md) may move a price by an eighth, or
further through a merge. So the range was widened by the greatest move, and ten cents became a large part of the segment. Half of the time was in
`markOutsideByNewest`, reading the patch slots of listings that were nowhere near.

## The options

Only the last was built.

| option | |
| --- | --- |
| Scan with vectors | The slots of 4M listings are 32 MB, so it stays in milliseconds, and grows with the catalogue. |
| Allow smaller moves in place | It gives up the write rate that patches bought. |
| Index patches by value as they are applied | A patch holds a move, not a value. Every node would take a cache miss for each, for a kind of search that many shops never send. |
| **Let searches build that index from the undo journal** | Only a range that widening has multiplied by four asks for it. Each such search adds up to 32,768 entries, and scans until the index has caught up. |

`PatchIndex` never removes anything. It lists a position under every value that it has had, and the plan's ordinary sieve then checks the
snapshot's own value. So one index serves all snapshots, and a stale or undone entry costs time and cannot change an answer. A missing entry could,
so it is built only from a segment's verified copy: a value read in place may prove damaged after it has been filed. A segment that does not fit in
memory therefore still scans.

The journal holds what each entry overwrote, not what it wrote. Looking up each entry's own value would walk back through all the later
patches of a hot listing, which is quadratic. Instead a patch is filed by the entry that overwrote it, or from its slot if it is still the newest.

## The result

11,300 searches a second, in the same set-up (commit `d5ace7f` is without it). The index takes 4 to 8 bytes a patch, off the heap, until the segment is merged away.

A sort by `stock:desc` has the same cause and still scans. It could walk this index from the top; that was not tried.

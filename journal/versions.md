# Out-of-order versions

## The problem

Sellers' feeds deliver updates late and twice. A late price must not be lost to a newer stock level, so versions are by field. A late put
must not bring back a deleted listing, so a version outlives its listing, by a day unless configured. All of it has to survive merges and
a takeover, cost searches nothing, and leave the heap flat as the catalogue grows.

## Where versions lie

Only the last option was built. The others are reasoned, and were written down after it.

| option | why, or why not |
| --- | --- |
| In the stored listing | Seven updates in ten change a price or a stock level in place, and would have to rewrite the listing again. [That](price-and-stock-patches.md) was most of the write path's gain. A deleted listing would also have to stay in the segments that searches read. |
| Patched columns beside price and stock | Serves only fields in the schema, adds a column for each, and still has no place for a delete. |
| A map on the primary's heap, rebuilt from the log | Grows with the catalogue. The log is reclaimed within minutes, so it would need checkpoints and copies of its own. |
| Runs like those of idempotency keys | Those only expire whole. A version is replaced many times, which needs deletes and merges that drop them. |
| **Segments of their own, a row for each id** | Look-up by id, deletes, merges, checksums, copies, repair and backups all exist already. No search opens them. |

The price is a second look-up for each update, and a whole new row for each change, however small. Rows are shipped to every replica
though only a primary reads them, since any node may become one.

## Details

- **A row holds one version for the listing, and one for each field that a later patch has set.** A put or delete absorbs the older ones, so a
  row does not grow with the listing's history.
- **A deleted listing's row keeps the values of those fields.** With a put at 1, a patch at 5 and a delete at 3, a put at 4 may come last. It is newer
  than the delete and older than the patch, so it must get the patch's value, and the listing that had it has gone.
- **A row's rank is the time of its delete.** Segments are in rank order, so the rows that expire together lie together, and a flush finds them by binary
  search. It removes one tick's worth, which bounds the work. A look-up ignores an expired row whether or not it has been removed, so answers do not depend on the sweep.
- **Time is served time**, as for keys. An outage or a clock that jumps cannot expire a delete early.
- **A patch of an absent listing is not remembered.** It is answered as `missing`. So a patch that overtakes its first put has to be sent again.

## How we know that it works

The oracle has its own implementation (`Stamps`). Two simulation seeds in three draw versions with ties and reversals, and every second batch of the soak and the
fault runs on real processes has them. `VersionsIT` merges, kills the primary, and sends the late updates to its successor.

## Cost

A row takes 35 bytes with an id of 14, in a segment of 500,000 rows. That is 7% of a listing. The [benchmarks](runs/first-release-writes.md#versions) have the rates.

In a profile of the `versioned` workload flat out (500,000 listings, a crowded machine), the second look-up was 6.5% of the primary's CPU, building
rows 3.2% and comparing versions 3.1%; merging rows was not told apart from merging listings. Comparing is the part to watch, since it runs in the flush's one serial step, of which it was a third.

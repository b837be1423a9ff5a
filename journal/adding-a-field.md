# Adding a field

## The problem

A new field must become queryable at one snapshot, and no answer may change before. The hard case is a searched field. All searched
fields share one list for each word, so a segment that is rewritten for the field at once matches queries that it did not match before. A
background rewrite would change answers one segment at a time, and differently from what any snapshot says.

## Options

Only the last was built. The others are reasoned.

| option | why not |
| --- | --- |
| Rewrite segments in place, and hide the field until the end | Right for numbers and plain keywords. Words would need lists of their own and a union in every search, and every reader would have to cope with segments of different schemas. |
| Build shadow segments, and swap them all in one record | The shadows take hours, and must follow every delete meanwhile. Flushes and merges keep making segments without one, so it need not converge, and a takeover loses it all. |
| A side file for each segment, with just the new field | The least I/O. But every search and merge gains a second dictionary, for ever or until a second rewrite. |
| **Two editions in one part** | Chosen. |

While a field is pending, every flush and merge writes its listings twice: for the schema in force and for the next. Both are in rank order,
so positions agree, and one journal of deletes and patches serves both. The primary also rewrites each older segment by itself. When no segment
lacks a second edition, one `CONFIG` record makes every node read the other one.

It converges under any write load, since nothing new lacks an edition. All progress is in ordinary `MERGE` records, so takeover, copying,
recovery and backups needed no change. The search code never sees two schemas at once. The price is space: the index is doubled until a last
rewrite drops the old editions, and its bytes are shipped three times.

## Values that do not fit

Listings may have had any JSON under that name. Refusing to add the field would let one bad listing in 400M block it, and under writes
there might always be one. Dropping or converting the value would alter a listing that nobody wrote. So it stays stored, and is not indexed.
It is marked by a leading space, which JSON ignores, so neither projection nor patching had to learn of it.

Writes are held to the type only from the snapshot on. That keeps validity a function of the seq, which the checker can verify.

## Batches that cross the change

- A batch parsed for the old schema is parsed again, but only once the new one is committed. Otherwise a primary could refuse it for a schema
  that then dies with that primary, while another try of the same batch succeeds elsewhere.
- A repeat of a committed batch may no longer be valid. So the key is looked up before an invalid batch is refused.

## What the simulator found

Two seeds in the first 10,000 ended a primary. A merge that began before the change and ended after it carried over a patch of the new
field, and looked for the field's written value in the old edition. A cluster of real processes had not met it.

## Measured

Three nodes on a shared 32-core machine with a load of about 50, 1,000,000 listings, 10,000 patches and 200 sorted searches a second. Adding an
integer and a text field took 40 s. No request failed. In 5 s windows the searches' p99 stayed between 6 and 11 ms, and the writes' median went from 25 ms to
at most 36 ms. A node's directory went from 0.5 GB to a peak of 2.0 GB, about half of it retired segments that were still pinned, and was
back at 0.5 GB within half a minute of the snapshot. We did not run it on a larger catalogue.

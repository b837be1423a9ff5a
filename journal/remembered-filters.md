# Remembering a delete by filter

## The problem

A shop keeps one listing for each size, and sends a product as its puts and a `delete_where` on the product, all under one version. Version 3 had only S. Version 2, with S and XL,
came later, and XL went on sale ([the bug](bugs/late-update-revives-variant.md)). The delete had left a tombstone for each id that it found, and it had never seen XL.
Whatever keeps XL out must be keyed by the product.

## Options

| option | verdict |
| --- | --- |
| A recipe: a sentinel listing for each product, and an `if` on its version | Works on 0.5.0, but a late message refuses its whole batch, and the sentinel shows in searches and exports. The requests that users already send stay wrong. |
| A new line, `replace`, that holds all the variants | The same stored state is needed, and the old requests stay wrong. |
| Refuse a late batch when its own `delete_where` finds a newer listing | Stores nothing. It fails when the newest message is empty, when the puts come in another batch, and across partitions, where XL's may hold no other size. |
| Keep every versioned filter, and test each late put against the newer ones | Right for any filter. With a counter for each product, every put would be tested against most of a million filters. |
| Keep filters of exact values, and look them up by the put's values | Chosen. One look-up for each set of fields that such filters name, and none for a put that is newer than all of them. |

A middle way was to key a filter by its exact part and keep the rest in a list under that key. A job that deletes by `{"expires": {"lt": NOW}}` every minute would grow one list without end,
and a bound would either refuse the job or forget silently. So ranges, words and `$not` are not remembered, and the manual says so.

## How

- `ExactFilter` multiplies lists and `$or` out. Each alternative is a row among the versions, under a hash that starts with a byte which no id has. It has the form of a tombstone,
  so merges, checkpoints, backups, the floor, `keep-deletes` and the limit on tombstones needed no change. One more row lists the sets of fields in use.
- A filter's line goes to every partition, and so each has every row and judges its own puts alone. That costs the rows once for each partition. A restore to another number of partitions takes them from one.
- A put that a newer filter selects is applied and then deleted, and is listed in `stale`. It keeps its own version and not the filter's. If the variant has since moved to
  another product at a version between the two, that put still wins.
- If patches are held for the id, a field counts with the value that it had at the filter's version. Testing only the amended listing revived a size whose later stock patch repeated the product.
  Testing only the put deleted one that a patch had moved away.
- A late patch deletes nothing. It could have moved a listing into the filter, but a later patch that moves it out again would find no listing to bring back.
- An export has each filter once, and `restore_filter` writes it back without selecting anything, so thousands fit in a batch. A restored filter does not judge restored listings,
  since both came from one snapshot, and a listing may have entered the filter by a write without a version. A filter that the cluster got itself does judge them, for an import beside a running feed.
- 0.5.0 would export such a row as a deleted listing, so nothing is remembered until log format 6. Until then the line does what it did.

## What stays

A listing that the delete finds gets a tombstone of the delete's version, as in 0.5.0. So a variant that moves between products needs a version above the message that drops it from the old one.
Giving it back its own version would mend that, but would let in a late put that lacks the field, which 0.5.0 promises to keep out.

The floor forgets a filter as it does a tombstone, and refuses a message that is older still, for its `delete_where`. If a client sends that message's puts alone, an id whose own version
is still known takes its put. So the manual says to drop the whole message.

A put that is newer than every filter makes no look-up. When the others were timed, the row of sets of fields proved too slow and too small, and [a trie](bugs/remembered-filters-refuse-writes.md) took its place.
[The same check](testing-attributes-and-filters.md) found what an `if`, a backfill and a late patch do to these rules.
Since then [a put that is kept out is held whole](bugs/late-patch-after-kept-out-put.md), and a field that a newer patch has changed no longer counts with the put's value.

## Tests

`DeletedFiltersTest`: 21 of its 34 cases failed before. The oracle keeps its own list of filters and scans it. `ReplacedProductsTest` and the simulator's clusters send such messages among their other writes.
`ReplacedProductsIT` takes the rows from two partitions to three by a backup, and through CSV and NDJSON to one and two.

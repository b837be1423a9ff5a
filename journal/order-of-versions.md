# Versions have one definition

The result of some versioned lines is that of applying them in the order of their versions. Tombstones and versions by field give that for puts, patches and deletes. Remembered filters broke it.

## How we knew

Testers, which were models, and our own known issues had five orders that ended otherwise in 0.6.0. Each fix before had traded one order for another, because a row knew only a field's newest patch,
and so had to guess what the filter would have met. Enumerating the orders on paper found three more:

- A late patch moves a listing that is on sale *into* a filter. Patches were never judged.
- A filter runs twice, and a patch lies between the runs. Its row had only the newest version.
- Two filters keep a put out, one is forgotten, and a patch takes the put out of the other.

## Options

| option | verdict |
| --- | --- |
| Judge a put by its own value | Mends `late-put-stays-after-newer-patch`, and brings back the loss that 0.6.0's rule was made for. |
| Judge a stale patch by its own value | Dropped on paper. A replayed "draft" at 95 would delete a listing that "new" at 97 had saved. |
| Keep one more value, the newest below the filter | Exact for one filter that came first. Not for two filters, nor for patches that came before it. |
| Keep every value of every listing | Every patch of a stock would read its listing and grow its row. |
| A bounded history, where it is cheap or known to matter | Chosen. |

## How

- `FieldHistory` follows a row's versions, from log format 7. It has only keywords, attributes, integers and booleans, at most 16 values for a name and 64 KiB in all.
  An absent listing gets it once a field is set twice. One that exists gets it only for a field that a newer filter names, which the root of the filters' trie now lists. So a patch of a price or a stock reads nothing more than before.
- A filter's row has its last 8 versions. If a put is older than all 8, its own value is judged too, since there may have been earlier runs.
- A held put notes the versions of all the filters that select it. It comes back only if all of those are still there, so `forget` and the floor make it final.
- A `patch_where` that is older than some filter also takes the held puts that it selects (`HeldPutScan`). By ids that is a look-up, and otherwise a scan of the absent listings' rows, in the background as for any slow filter.
- A draft of such a patch starts again if a filter of one of its fields is logged meanwhile.
- An export has no history. A `restore` adds what its line and the row each have now.

## The test

`OrderOfVersionsTest` takes every set of up to 4 messages from 8 kinds and `forget`, and every order of each. Its oracle is a `switch` of nine lines over the sorted messages.
An order that ends otherwise must have the shape of an exception, judged only by what a client saw.

| outcome | up to 4 messages, in 0.6.0 | up to 4, now | up to 5, now |
| --- | --- | --- | --- |
| As in the order of versions | 102,759 | 103,157 | 4,112,982 |
| Found | 202 | 202 | 11,409 |
| Overwritten | 413 | 402 | 25,886 |
| Too early | 1,582 | 1,571 | 69,277 |
| Forgotten | 335 | 329 | 21,667 |
| **Wrong, with no excuse** | **370** | **0** | **0** |
| All orders | 105,661 | 105,661 | 4,241,221 |

The suite runs those of up to 4, in 4 s. Those of 5 took 83 s.

It drives `Versioning` with a variable in place of the index. `LatePatchesTest` puts random orders to a real store, and now demands the order of versions both ways. The differential tests' oracle restates the bounds, and so is no independent check of them.

**A wrong guess.** The first version of the test excused every `patch_where` that matched nothing. It passed while the product looked for held puts under a wrong id, and so found none. A test on the store showed that. The excuse now needs an older line that came later.

## The exceptions, and why no bounded state mends them

1. **Found.** Put "draft" at 10, delete drafts at 30, "new" at 20. The right end has the put's whole content, so every listing that a filter deletes would have to be kept until the floor passes, which for counters is never. A delete would free no disk. The listing stays off sale, and the line is `stale` or `missing`.
2. **Overwritten.** Put "draft" at 10, "new" at 30, delete drafts at 20. When the patch comes no filter is known, and a later one may name any field and any version. To answer it, every value that any listing ever had would have to be kept, and indexed.
   The delete goes by the present value, so such a listing stays on sale, as it already was. The other safe side, deleting whatever was patched since, would empty a catalogue.
3. **Too early.** A `patch_where` at 20, then the put at 10. Its filter may be any, with ranges and words, so each later put would have to be put to every such line that was ever sent. `matched` says what it found.
4. **Forgotten.** That is what `forget` asks for: later puts are let in.

Past the bounds, the put's own value and the values from before the newest filter go last. More than 16 late patches of one field from before a filter can still end wrongly, either way.
Filters that 0.6.0 remembered are not in the root's list of fields, so until one runs again, it judges a listing on sale as 0.6.0 did.

## What a tester then found, and is still open

A model that had written none of it tried this on the real programs. `known-issues/held_listing_on_sale.py` shows the first two.

- A `delete_where` that is not remembered, such as one with no version or with a range, passes over held puts. A late patch then brings one back. `HeldPutScan` could find them for it too, but every such delete would pay for the scan.
- A late patch has taken a listing into a filter, and its export is imported over an earlier one. The put's version ties, so only the patch is applied, and a `restore` of a patch is not put to the filters. The listing stays on sale.
- Exception 2 holds for a `patch_where` too: it goes by the present values.
- A filter that 0.6.0 remembered is not in the root's lists. So it does not stop a put below the floor, and after a change of its field's type a filter of the new type hides it. Running `FilterRepair` when the formats rise would mend that.

## What it costs

Milliseconds for a batch, with 100,000 listings and a filter of `product` that is newer than every line, as with a counter for each product. Three alternating runs on four cores of a busy machine.

| batch | 0.6.0 | now |
| --- | --- | --- |
| 5,000 puts | 149, 156, 157 | 212, 145, 140 |
| 5,000 patches of the stock | 76, 83, 83 | 81, 71, 77 |
| The same, each repeating its product | 99, 101, 92 | 172, 135, 131 |
| A late `patch_where` of a product, beside 1,000,000 tombstones | 16, 16, 14 | 241, 248, 234 |

The third row first took 345 ms in a single run, since each such patch was put to the filters. One that leaves the field as it is now skips that.
The scan costs about 0.23 µs a tombstone. An index of held puts would end it, but needs a second kind of row in every partition's writes, exports and salvage.

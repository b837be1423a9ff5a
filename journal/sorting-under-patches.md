# Sorting and narrow ranges when patches move values anywhere

## The problem

Release 0.1.0 sorted through *sorted prefixes*: for each long list and each sort order, the segment held the first 1/32 of the list by written value.
A patch could move a price by an eighth at most, and a search walked on until even that drift could bring nothing more onto the page.
Three things were wrong with it.

- The bound on drift was why a third of real price changes re-indexed their listing. [Overlays](overlays.md) have no such bound, and up to half the
  prices of a large segment then differ from the written ones, by any amount.
- Prefixes were 16% of the primary's CPU and 17 bytes a listing, for every field and both directions, whether anyone sorted or not.
- A sort from mid-range took 39 ms at 40M listings, and `stock:desc` scanned.

## What a cache miss costs here

We planned with 2 to 5 ns for a random read whose neighbours overlap it. The first version then took ten times as long as planned, so we measured the
machine with a loop in C, in ns for each random byte. It is an 8-core Zen 5 virtual machine with huge pages.

| array | overlapped loads | each load depending on the last | with a prefetch instruction |
| --- | --- | --- | --- |
| 1 MB | 2.3 | 14 | 1.6 |
| 4 MB | 4.3 | 117 | 2.4 |
| 16 MB | 11 | 176 | 6.4 |
| 1 GB | 17 | 310 | 8.1 |

Other tenants leave it next to no third-level cache. A search's time is its number of cache lines times 15 ns, and a scan of a list reads a line for
each doc. That decided everything below.

## The options

Times are the page's share of a 48-hit category page of `market` (half of which are sorted), at 4M listings under 60,000 updates/s, from a profile of one
run each on that machine.

| option | result |
| --- | --- |
| Scan the matches, dropping by value first | The first thing that overlays left us with. Not timed by itself. |
| Walk the segment's value order beside an index of patches, or scan, whichever is cheaper | **440 µs**, three quarters of it in the scan. |
| That, after the rarest list's own first docs, which searches build and keep | **136 µs**. Chosen. |
| A byte of quantile for each doc, or a minimum for each block of docs | Not built. A category has one doc in 140, so each is still a line of its own. |
| One index by (category, price) for all categories | Not built. It makes upkeep nearly free, but takes 17 bytes a listing for each pair of fields, and serves no word. |

The second row was our wrong guess. For a page of k among M matches in N docs, a walk costs kN/M and a scan M, so the better of them is under the square
root of kN. But that needs prices to be independent of the match. A category's cheapest listings lie wherever that category's prices begin, so for every
dear category the walk spent its budget and the scan ran anyway. Commit "Sort by a patched field through its values" is that version.

## The design

- **`ValueLog`.** Replay appends each new value of a field, with its doc, to a flat log. Whatever is derived from the field reads it at a nanosecond or
  two an entry. Reading the overlays' own journal would have meant parsing each entry, and meeting every value again at each later patch of its listing.
- **`PatchIndex`** files that log by value. The earlier one bucketed by a value's leading nine bits, which puts a month of timestamps in one bucket.
  Leaves that split when full suit any spread.
- **`SortedPrefix`** is built from the second request for a list and order on, and then follows the log. It only ever adds pairs,
  and readers check each doc's value. So one prefix serves all later snapshots without stamps.
- **Cells are filled by readers.** A patched column had two lines to read for a doc, its cell and its written value. A reader now copies written values
  into blank cells by compare-and-set, a line at a time. Having replay do that would have made a commit cost as much as its segment is large.

A mistake that no test saw at first: a prefix leaves out deleted docs, and we compared snapshots by their patches alone. An older snapshot with the same
patches and fewer deletes would have lost hits. It was found on reading, and `PatchedRangeTest` now builds a prefix among deletes alone.

## What 40M listings showed

We sent sorts that no word narrows ([`hard_searches.py`](../experiments/hard_searches.py)) to an aged store. Old and new builds took turns on its snapshots in one
JVM, on an overloaded machine. Times are means of thread CPU, and only a pair compares.

| cliff | cause | change | before and after |
| --- | --- | --- | --- |
| A large category took up to 116 ms | Each search built 16,384 docs of the prefix, and then scanned the whole list anyway. | A search builds in place of its scan, and otherwise only for as long as it had to walk. | Second pages of categories, 4.3 and 2.3 ms |
| Sorts from mid-range, or by stock | Thousands share a price, and each tie was tested and compared by rank. | Once only ties are left, a bisection finds the last doc that could get onto the page. | 1.7 and 0.7 ms |
| `created:desc`, at 4M | 200,000 new listings fell in one grade of the value order, and every segment was read, largest first, each beating the last. | Segments go by their best value. A whole segment has a prefix too, whose limit may lie within a tie. | 6.3 and 0.04 ms; in a price range, 12 and 0.14 |
| A prefix wore out | Repriced and deleted listings stayed in it, and it was never built again. | A walk that runs out has it count its current pairs, and start again if those are under half. | Seen only in a test |
| Several categories at once | No prefix served them. | `PrefixWalk` merges those of their lists. | **No gain in a short run**: 3.1 and 3.5 ms, with nearly every prefix still to be built |

Two first tries were wrong. We counted wear by the pairs that the log had added, which misses listings that move *out* of a prefix. And a search earned a whole
build whenever its walk ended unsettled. After ties had narrowed the walk's budget that was nearly always, and a common word took 230 ms. It now earns what its scan would cost.

## What is still slow

- A sort from the middle of a category's prices has no prefix, and walks or scans.
- The first two sorts of a list after a merge each read all of it.
- Prefixes of a segment share 6 bytes a listing, first come, first served.

# Overlays: an update costs what it changes

## The problem

Release 0.1.0 patched a price or a stock level in place, but only if the patch named nothing else and the value moved by an eighth at most. The
reference workload does just that. Real feeds do not: every patch also sets `updated_at`, a third of price moves are large, and a fifth of updates put
a whole listing again. On [`market`](market-workload.md) nothing at all went in place. Every update was read, analysed, indexed and shipped, then
shipped again by each merge, and left a dead doc behind.

## The design

Whatever leaves a listing's terms and rank alone is laid over it as bytes: the changed members, as they will be returned, and the sortable value of each
changed number. [The format](manual-0.5.0/formats/segment.md#patches) has the details. Four choices shaped it. They were reasoned, and only the chosen side
was built.

| choice | instead of | why |
| --- | --- | --- |
| The primary compares a put, or a patch that names text, with the stored listing | Going by what the operation names | Feeds resend what has not changed. The comparison is of packed bytes, so nothing is decompressed, and it runs in the look-ups, side by side. |
| Each journal entry holds all that its listing's patches add up to | A chain of changes | A hit then costs two cache misses however often it was patched. Replay pays one more miss for the entry before. |
| Columns hold only the newest value, in 4 bytes; a reader asks afterwards whether the journal is ahead of it | A stamp in each slot, as before, in 8 bytes | Nearly every search is of the newest snapshot. An old one pays a miss for each doc. |
| The log carries values, and not moves from the written value | Moves, which are shorter | A merge can carry a patch over without reading either segment, any value fits, and replay still reads no segment. |

Undoing uncommitted patches appends entries that restore the old state. Putting the old pointer back would have let a reader take a value from a
column, and then find no sign that it was too new.

## What it bought

Ten minutes of `market` at 60,000 updates a second, on separate 8-core machines, with overlays and the [new merges](merge-policy.md) together: the primary used
1.9 and 2.8 cores where 0.1.0 used 3.9 to 4.3, and 14 to 16% of the positions were dead where 24 to 27% had been. It wrote 1,800 bytes an update against 3,000. We did not
measure the two changes apart. A replica's replay did not get cheaper: 0.43 and 0.64 cores, against 0.55.

## A change of rank still re-indexes

We wanted it in place too: it is 12% of `market`'s updates, and over a third of those that are still indexed. Docs lie in rank order, and a search stops
at the depth where its page and its count are settled. A listing that has risen lies beyond that depth, so every search would have to test the risen
ones against its lists. If a share f of the listings has been redrawn, a search that reads the top R docs of a list of density d reads dR entries in
order, and would add fR random probes. At f = 10% and d = 1% that is ten times the work, on twelve replicas, to save the primary one analysis.
This is arithmetic, and was not built.

## What we got wrong

- **A merge carried the whole overlay over**, since setting a member again seemed harmless. It is not when the merge also makes an edition for a field
  that is being added: the edition has the member under the field's number, the overlay still has it by name, and the listing came back with it twice.
  We had thought through adding, cancelling and adding a field again, and missed this plainer case. The simulator found it at seed 2436. A merge now carries only
  what is new, and five weakenings guard these rules.
- **Tests that put the same listing again stopped causing merges.** Three of them failed, which is how we noticed. Their puts now change the title. In
  the overload scenarios it must change at every round, since a refused batch broke a simple alternation.
- **Sorting.** We expected that a walk of each segment's order of values would replace sorted prefixes. [It did not](sorting-under-patches.md).

## Old nodes

A cluster takes a release one node at a time, so a new primary may have to feed old replicas. It then lays no overlays at all, and re-indexes every change
until the formats rise. Keeping the old rule for that minute would have kept the old writer alive beside the new one. Old patches are translated as they are
read, and written back into checkpoints for as long as a node might return to the old release.

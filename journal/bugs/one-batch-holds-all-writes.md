# One valid batch held every seller's writes

**Found by** the testers of stress, of guards and of recorded runs, all models.

**How it showed.**

1. 10,000 patches of one listing of 1 MB, each with an `if`, stopped all writes for minutes.
2. Eight patches with descriptions of 1 MB that start with 998 `<?` held them for 34 s.
3. A `patch_where` or `delete_where` of a million listings holds them for 1 to 10 s.

**Cause.** Flushes run one at a time, and each limit bounded one factor of their work: lines by the size of a listing, conditions by the size of a field, unclosed tags by the length of a text.

**Fix, for 1 and 2.** `Effort` counts a batch's work beyond what its own length bounds, in bytes gone through, and refuses it with `too_large` at 256 MiB. It is counted and not timed, so a busy machine refuses nothing and the
simulator repeats. A flush that has done a quarter of that takes no further batch.

- A precondition decodes each field once. A condition with no value counts towards the limit on values: two million of them were also a danger to the heap.
- `Rescans` bounds what the reader of HTML will read again, before it runs. Sixteen passes are free. Only analysis 2 has that reader, so only it is bounded. That reader's words are a released format, so it could not be cut short or replaced.
- Writing the test showed another product. Each line decoded its id's row of versions, which may be 1 MiB, and the flush held them all. Rows over 1 KiB are read when their line is applied, and counted.
- In a write by filter the first eight steps for each listing are not counted, since the number of listings has its own limit.

Random runs of 33,000 short pieces of markup through the reader found no slow form that `Rescans` does not count. An event attribute alone, which had seemed the obvious one, is not slow.

**Test.** `EffortTest`. Without the fix each of the seven cases that were run failed, one of them after 60 s. It also shows that full batches of ordinary writes are taken. The scripts of forms 1 and 2 hold: each batch is refused, and other writes waited under a second.

**Cost.** A batch of 10,000 lines with an `if` or an `add` on listings of over 26 kB must be split. A listing that was stored with hundreds of unclosed tags before a megabyte of text cannot be indexed again by a patch
until that text is replaced. Each put is searched once more for `<`. Speed was not measured.

## Form 3: a write by filter over very many listings

Its work is in proportion to the listings that it changes, so a lower limit would refuse ordinary requests. It took two steps, since the time was in two places.

**Working it out beside the flushes.** Past 32,768 listings, a `BulkDraft` makes the deletes, overlays and rows of versions on one state while other writes go on. Each of those tells it which ids it named.
The batch's own flush takes these out of the draft and does them again, so its time follows what was written meanwhile. A draft names positions, so merges of its segments wait, and do not count as arrears.
Its deletes are dated 5 s ahead, and served time stops there, so none is forgotten early.

That mended deletes, and hardly helped patches: every node's loop applies each overlay, the primary's before the standbys', at some 0.5 µs each.

**No overlays past 262,144 listings.** Such a batch has its listings indexed ahead, as text is, and its record only deletes the old ones. If the disk lacks the room, or the listings keep being replaced, it falls back to overlays: holding others is better than refusing it for ever.

The longest wait of another seller's write, from sending to searchable, beside a batch on a million short listings. From runs of the tester's script on a shared machine, whose load differed.

| batch | before | draft alone | both | both, on an overloaded machine |
| --- | --- | --- | --- | --- |
| set a number | 1.8 s | 1.9 s | 0.7 s | 1.5 to 3.5 s |
| add to a number | 1.8 s | 1.3 s | 0.1 s | 0.5 to 1.4 s |
| set a number, with a version | 2.2 s | 1.7 s | 0.5 s | 1.0 to 1.1 s |
| set a keyword | 0.4 s | 0.2 s | 0.1 s | 0.2 to 0.4 s |
| delete, with a version | 1.1 s | 0.3 s | 0.6 s | 0.7 to 1.1 s |

The last column had about three runnable threads for each core, and failed the script's limit of 1 s. The run with 3.5 s also had a takeover. In one run that logged the collector, the longest wait was its pauses.
Four million listings were not tried.

| tried or weighed | result |
| --- | --- |
| Hold only the writes that touch the selection | A filter on the whole catalogue would hold all of them. |
| Find what changed by comparing manifests | A versioned patch that changes nothing leaves a row and no other trace. Ids cover that. |
| Trust the ids alone | Wrong. Any flush sweeps expired rows, and a listing that was put again can still have one. The draft would have removed it a second time; `anExpiredRowThatIsSweptMeanwhileIsNotRemovedTwice` showed that before it was mended. |
| Apply overlays ahead on every node | It needs a new kind of record and journals that can be forked. Not attempted. |

**Test.** `BulkDraftTest` runs six kinds of batch at two sizes, with random writes, small filters and merges passing each. Listings, rows and answers must equal those of a store that ran it last, on a replica too. It failed without drafts, without the noting of ids, and without the holding of merges.

**Cost.** A patch of numbers in over 262,144 listings takes as long as one of text, 6 to 10 s for a million where it took 2, and needs disk for three times their size meanwhile. Large batches are drafted one at a time. Their deletes are kept up to 5 s longer.

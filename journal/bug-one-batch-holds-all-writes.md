# One valid batch held every seller's writes

**Only partly fixed: a write by filter over very many listings still holds other writes for seconds.**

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

**Open: form 3.** Its work is in proportion to the listings that it changes, so a lower limit would refuse ordinary requests. It needs deletes, overlays and rows of versions to be made ahead, as text is, and brought up to date in the
flush. Merges would have to wait meanwhile, since those name positions, and the record of 10 to 40 MB would have to be copied ahead too. That was not attempted.

**Test.** `EffortTest`. Without the fix each of the seven cases that were run failed, one of them after 60 s. It also shows that full batches of ordinary writes are taken. The scripts of forms 1 and 2 hold: each batch is refused, and other writes waited under a second. That of form 3 showed 4.9 s, on a crowded machine.

**Cost.** A batch of 10,000 lines with an `if` or an `add` on listings of over 26 kB must be split. A listing that was stored with hundreds of unclosed tags before a megabyte of text cannot be indexed again by a patch
until that text is replaced. Each put is searched once more for `<`. Speed was not measured.

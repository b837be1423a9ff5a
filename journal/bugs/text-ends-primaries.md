# One description ended every primary

**Found by** the tester of the write path and the tester of guards, both models.

**How it showed.** `<`, 16,383 letters and an emoji, as a patch, ended the primary, and the client's repeat ended the next. Stored outside the schema or under analysis 1, it ended each primary
that took up a later re-index, at every restart.

**Causes.** Lucene's `HTMLStripCharFilter` throws when one token leaves its buffer room for one char, and that char is half a pair. And only a put was analysed where an exception cost one batch: patches,
writes by filter and re-indexes were analysed in jobs whose every failure was fatal.

**Fix,** in four layers.

1. `Markup.Source` gives the filter a space when it asks for one char and the next is half a pair. The filter always threw there, so no text that was ever indexed gets other words.
2. Analysis of a listing is total. If a text throws or overflows the stack, its parts between spaces are taken one by one, and the first such text is logged.
3. A bug in any job of a flush changes nothing, so it is not fatal. The batches of that flush are tried alone, and the one that fails again gets `invalid_request`. The same holds for writes by filter, and for reading a batch again under a new schema.
4. A rewrite that meets a bug while a next schema waits is logged and tried again, so that `schema cancel` has a primary to talk to.

Failed syncs, and bugs in replay or in other merges, still end the process.

**Wrong guess.** A reader that never splits a pair does not help: asked for one char, it must give one, and the filter does not enlarge a buffer that has room.

**Tests.** In `OddDataTest`: `htmlOfAnyLengthIsPutPatchedAndIndexedAgain`, `aBugInAnyJobOfAFlushCostsOnlyItsBatch`, which throws from each job in turn, and `aReindexThatMeetsABugIsTriedAgain`. Each failed before.
`MarkupTest` compares with the bare filter around both sizes of its buffer. The three scripts hold.

**Healing.** Three nodes of `7a438ea` were put into the loop by `schema add`: two ended, and two again after a restart. Started on the fixed build they all served, with 1,001 of 1,001 listings, and the added field found the odd one.

**Cost.** None measured. A bug that fails every flush would refuse every batch, where it ended every primary.

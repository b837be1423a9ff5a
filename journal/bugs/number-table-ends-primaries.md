# A table of numbers ended one primary after another

The same cause showed as `one-put-ends-primary` and `number-table-holds-writes`. It came with analysis 3, so no release has it.

**Found by** the clients tester, a model.

**How it showed.** One put of 1 MB of `412 873 190.000' x 655 ...` ended the primary with `OutOfMemoryError`, and its repeat ended the next. Eight such listings that were already stored
did the same at a re-index or an added field, and again after a restart.

**Cause.** Every number starts a reading, of up to four groups and three sides, in three spellings, each joined to its neighbours. That is linear, but gave up to 27 words for a byte. A flush allowed 300 bytes of heap
for a byte, and this took 2,400. The middle parts of German compounds, which nobody had reported, took 1,300 for words of 39 letters.

**Fix.** Each value has an `Allowance`, in proportion to its length, for just those two kinds of word. Once it is spent, a number gets only its own plain spellings, and a compound no more parts. Repeats within a value are dropped.
The bound is inside the analysis, so it holds for every caller: puts, patches, merges, re-indexing and writes by filter.

**What failed.** Stopping all respelling at the limit failed `EqualSpellingsTest`, which finds `2.50` by `2.5` after any length of text. With 260 bytes of allowance for each byte, many short values came to 311, so it is 230.
Taken word by word, one long compound could use up what the next needed, so the outer parts of all words come first.

**The worst text.** A search by hill climbing then found 555 bytes for a byte under analysis 3, from words that are always given, and 903 under analysis 2, whose words are released. So a flush allows 1,000.
Eight listings of 1 MB of each were given a new field on nodes with 1 GiB, and no node ended. A re-index still builds whatever listing it meets, so that is a trial and no proof.

**Tests.** `WordGrowthTest` tries random patterns, as one value and as many, and those two. It saw 992 and 2,385 bytes for a byte before. The tester's cases `put`, `patch`, `large`, `add`, `reindex` and `where` end no node.

**Time.** With 40 bytes of allowance for each later byte, twelve such puts at once still held a small one for 16 s. With 15, the text takes 0.5 s a megabyte, as plain numbers do,
and the wait was 6.7 s beside the control's 6.3 s, in one run each on an overloaded machine. Large puts of any text keep small ones waiting for a parser.

**Cost.** A long table of sizes is found by other spellings of a size only in its first part. Of 12,836 words of a German shop's taxonomy, each alone in a value, 152 lose some part, and 7 of 4,185 middle parts that are words go.
30 kB of those words as one value lose nothing. Speed was not measured.

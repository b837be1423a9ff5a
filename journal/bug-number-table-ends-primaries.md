# A table of numbers ended one primary after another

The same cause showed as `one-put-ends-primary` and `number-table-holds-writes`. It came with analysis 3, so no release has it.

**Found by** the clients tester, a model.

**How it showed.** One put of 1 MB of `412 873 190.000' x 655 ...` ended the primary with `OutOfMemoryError`, and its repeat ended the next. Eight such listings that were already stored
did the same at a re-index or an added field, and again after a restart.

**Cause.** Every number starts a reading, of up to four groups and three sides, in three spellings, each joined to its neighbours. That is linear, but gave up to 27 words for a byte. A flush allows 300 bytes of heap
for a byte, and this took 2,400. The middle parts of German compounds, which nobody had reported, took 1,300 for words of 39 letters.

**Fix.** Each value has an `Allowance`, in proportion to its length, for just those two kinds of word. Once it is spent, a number gets only its own plain spellings, and a compound no more parts. Repeats within a value are dropped.
The bound is inside the analysis, so it holds for every caller: puts, patches, merges, re-indexing and writes by filter.

**What failed.** Stopping all respelling at the limit failed `EqualSpellingsTest`, which finds `2.50` by `2.5` after any length of text. With 260 bytes of allowance for each byte, many short values came to 311, so it is 230.
Taken word by word, one long compound could use up what the next needed, so the outer parts of all words come first.

**Tests.** `WordGrowthTest` tries random patterns, as one value and as many. It saw 992 and 2,385 bytes for a byte before.

**Cost.** A long table of sizes is found by other spellings of a size only in its first part. Of 12,836 words of a German shop's taxonomy, each alone in a value, 152 lose some part, and 7 of 4,185 middle parts that are words go.
30 kB of those words as one value lose nothing. Speed was not measured.

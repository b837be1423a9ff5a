# Highlights took a second for a table of numbers

**Found by** a model that read the code, as one of [four leads](small-heap-leads.md).

**How it showed.** A page of 20 titles that were 10 kB tables passed the limit of 10 s, so every try got 429.

**Cause.** The first guess was work that grows faster than the text. It is linear, but `Occurrences` analysed up to forty runs for each piece, 35,000 for one table, and each run of numbers has many spellings.

**Fix.** A run is analysed only if it has the word's letters and digits in their order, apart from those that a rule may add. `Traces` tests that. It only rules out, so the marks are the same.

| 10 kB of | sought | before | after | one analysis of it |
| --- | --- | --- | --- | --- |
| `412 873 190.000' x` | A size of eight pieces | 659 ms | 41 ms | 20 to 40 ms |
| `412 cm × 873 см 190 kg` | `abcdefgh`, from `a-b-c-d-e-f-g-h` | 244 ms | 13 ms | 9 ms |
| An HTML table | The size | 197 ms | 11 ms | 3 ms |
| Prose | The size | 19 ms | 6 ms | 0.3 ms |

These are the best of 2 runs before and of 15 after, in one process on a shared machine.

**Tests.** `OccurrencesTest` counts analyses: 2,632 to 52,700 before, and under 100 now. `TracesTest` checks that no word of a random range is ruled out, under every version and language, and so guards later rules.
A longer run of that check found no exception among 9 million words. The first script, with 100 hits, passes.

**Still open.** Each text is analysed once as a whole, to learn which words it has, and that costs what indexing it did. A page of 1,000 of the worst tables still passes 10 s, and the script now asks for that.
Only stored offsets would end it, and they need a new segment format. A word that no run of eight pieces gives is still closed in on by some twenty analyses of parts of the text.

## The page that could never be answered

`highlights-time-out` stayed open because 429 invites repeats that cannot succeed. Highlights now [take one analysis](marks-out-of-context.md), count its work, and answer `too_large` with the number of hits that fit. A count gives the same answer on every node, as a clock would not.

Counting words alone was tried first. It ranged from 0.3 µs a word for Japanese to 2.3 for German compounds and 6.6 for an HTML table. With four more for each distinct word and one for eight characters, the range is 0.2 to 1.0 µs.
The limit of ten million is about 2 s of the worst tables, and leaves room for 1,000 hits with 10 kB of prose each. A very busy machine may still reach the time limit first, and then 429 is right. `RelevanceTest` replaces the script.

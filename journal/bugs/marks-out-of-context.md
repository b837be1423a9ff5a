# Highlights marked tags and parts of numbers

`marks-out-of-context`, found by a model. `5` marked both halves of "5.5", `table` the tag `<table>`, and `16gb` left "16 GB" unmarked beside "16GB".
Analysis gave no offsets. So highlights cut the text by rules of their own, analysed each run of pieces alone, and stopped at the shortest length that gave the word anywhere.

| option | verdict |
| --- | --- |
| Cut better pieces, and try every length | A second copy of the rules, and up to forty analyses for each piece. It still fails where context takes a word away: "1/2" alone gives `2`, and "1/2 inch" does not. |
| Blank a piece, and see whether the word goes | Blanking changes its neighbours' context, and each candidate costs an analysis. |
| Store offsets | A new segment format, paid for by everyone. |
| Have the rules say where each word comes from | Chosen. The others were not built. |

A `Passage` is a string that may know where its characters came from. Each rule points at a range before it gives words, which for indexing is one test of a null. HTML is traced by jsoup's source positions, and then by character and entity.
ICU's folding gives no offsets, so each character is folded alone and found in the folded whole. A text is analysed once, and `Traces` and the search by halving are deleted.

The words of a query match anywhere in a listing, so the plain "S24" does count for `s24+`. It is left unmarked all the same, if the listing has the plus. A word that tags interrupt now gets a mark for each part.

**Checks.** `OccurrencesTest` has four properties: the traced words are the indexed ones under every analysis; a clause is marked as it is alone; markup is never marked and moves no mark; and no character shifts later marks.
The first found that stems were cut from a differently folded text, which lost the stem of "×".

Outside the project, on 127,083 real texts, the traced words were the indexed ones in every text. Of 8.4 million places, all but 7,735 give their word when analysed alone. Those of the rest that were read need their neighbours, as "5-3/4" needs its unit.

| 10 kB of | one traced analysis, best of 30 on a busy machine |
| --- | --- |
| English prose | 1.2 ms |
| An HTML table | 2.8 ms |
| Japanese | 5.4 ms |
| German compounds, with stems | 16 ms |
| `412 873 190.000' x` | 36 ms |

# Relevance without statistics

`best_match` is popularity within two tiers. `shorts` found a popular "short sleeve dress" first, and a long description with most of
the words beat a title with fewer. Searching Amazon's listings by Google's titles, the right one was in the first ten 89% of the time,
against 96% for BM25 and 99% for BM25 with a title field. But BM25's word counts include deleted listings until they are merged away, so
two nodes would answer differently.

## What was tried

A model in Python tried scores on half of the matched products, chosen by a hash of the Amazon id. The other half was looked at once,
with the finished code. Figures are recall at 10 / at 1 among Amazon's listings, on the first half.

| words are given up until, and the window is | all words alike | by length | by rarity in the window | by rarity in the catalogue |
| --- | --- | --- | --- | --- |
| 10, with a window of 100 | 89.8 / 79.4 | 90.2 / 79.4 | 89.8 / 79.7 | 89.8 / 79.7 |
| 50 | 95.2 / 81.2 | 95.9 / 81.9 | 95.6 / 82.5 | 95.5 / 82.7 |
| 100 | 97.4 / 82.2 | 98.2 / 83.4 | 97.7 / 84.5 | 97.7 / 84.2 |
| 200 | 98.2 / 82.7 | 98.9 / 84.0 | 98.5 / 84.9 | 98.6 / 84.8 |

- **Rarity buys next to nothing.** Length, with a bonus for numbers, is as good at 10 and within about a point at 1.
- **Recall is the set, not the order.** No score helps while `most` stops at ten listings. So under `relevance`, a search that must
  give up a word goes on until its window is full, and that window is 300 (99.4). One with ten full matches is never padded. The price
  is that such a search's `total` depends on its sort.
- **Choosing the window by headline words** got 98.8 from a window of 50, but only out of the best 200. It would need a second grade in
  the collector of near matches. A wider window needs no new code.
- **Asking the index where each word is** scored 98.2 / 83.6. Using only the grade that `best_match` has already, and the stored
  headline, scored 98.2 / 84.5. That ships, and it reads no description.
- The weights are round numbers on a plateau. Halving or doubling `words`, or moving `whole_word` or `title_share` by about half, changed
  recall by 0.3 at most and the first hit by about one point.

`exact_form` and `rank` were not chosen on the data, whose listings have no popularity. They are set so that the word as typed outweighs
the whole range of popularity. `rank` is a place within the window, since the rank field may be a count, a time or a probability.

The held-out half gave 98.6 / 83.1, beside 95.5 / 70.1 for plain BM25 and 99.0 / 79.5 with a title field. The whole table is in
[ranking.md](manual-0.5.0/ranking.md#beside-bm25). These are long queries for known products, and there is no such measure for short ones.

## Should it be the default?

No. The allowance was 5% of searches per core. On `market` at 4M, requests took turns in one thread on one store, so that a busy machine
weighed on all alike. The 77% that have words and no sort were given the other order. The mean of six rounds of 12 s:

| default | CPU µs of the engine for a search | |
| --- | --- | --- |
| `best_match` | 198 | |
| `relevance`, window 100 | 284 | +43% |
| `relevance`, window 20 | 225 | +14% |

A window of one page is already too dear, and can bring nothing up from the second. Of a scored search, 31% is cutting and comparing
titles, 11% is fetching them and 15% is finding a hundred hits, so even free titles would not do. Where listings are on the disk, it
reads a hundred and not twenty. And the released manual defines the default order exactly, so programs may rely on it.

## The edge of the window

A cursor holds the score, then the keys of `best_match`, then rank and id. Hits beyond the window have the worst score. Each page works
out the window again, even a page far beyond it. Skipping that would be quicker, but under `newest` the edge may have moved, and an
answer would then depend on more than its place.

## Highlights and explanations

Analysis gives no offsets, and joins, splits and stems. Carrying offsets through it would tax every write. The highlighter instead
analyses pieces of the text, and runs of pieces, to see which give a word that the search itself accepts. So it follows whatever
analysis does. The descriptions of a page take about 150 µs. It returns escaped HTML, because offsets differ between languages that count
bytes, UTF-16 units and code points.

An explanation puts the listing to the search's own plans and words. It is a member of a search, and not a request of its own, so that
it is about the same snapshot as the hits that puzzled someone.

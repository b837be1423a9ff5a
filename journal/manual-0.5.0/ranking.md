# Relevance, boosts, pins and highlights

How to order hits by how well their titles answer a query, steer that order, and see why a listing is or is not among
them. Each works with filters, facets, cursors, `offset` and `distinct` ([search.md](search.md)).

```sh
curl $NODE/v1/search -d '{
  "q": "denim shorts", "match": "most", "sort": "relevance", "scores": true, "highlight": ["title"],
  "boosts": [{"filter": {"stock": 0}, "points": -50}], "pinned": ["promo-7"]}'
```

## Relevance

`"sort": "relevance"` takes the first matches of [`best_match`](matching.md#ranking), the *window*, and puts them in order of
score. Ties, and all the matches beyond the window, stay in the order of `best_match`. If a listing in the window has every word only thanks to a
[joined or split word](text.md#joined-and-split-words), the exact matches come first, by score, and then the others.

| member | default | meaning |
| --- | --- | --- |
| `window` | 100, or 300 if any match lacks a word | How many matches are scored, up to 1,000. |
| `weights` | below | Other weights for some parts, from 0 to 1,000, such as `{"rank": 60}`. |
| `boosts` | | Up to 32 of `{"filter": FILTER, "points": N}`. A listing that passes the filter gets N more, a whole number from -1,000 to 1,000. A boost may also be a [ramp](#freshness-and-other-values). |
| `candidates` | | [Further matches](#freshness-and-other-values) to score. |
| `scores` | false | Whether the answer has `scores`. |

These get 400 beside any other sort.

A score is the sum of seven parts, each times its weight, and of the boosts. Each part is from 0 to 1, rounded down to three places.

| part | weight | what it is |
| --- | --- | --- |
| `words` | 40 | The share of the query's words that the listing has anywhere. Any typos cost half a word. |
| `headline` | 20 | 1 if it has them all in headline fields, by any spelling, prefix, typo or synonym. |
| `whole_word` | 50 | The share of the query that its headline has as whole words, singular or plural. |
| `exact_form` | 30 | The share that its headline has as typed. This puts "Linen shorts" before a popular "Short sleeve dress" for `shorts`. |
| `adjacent` | 15 | The share of the query's pairs of neighbours that are neighbours in its title. |
| `title_share` | 40 | The share of its title's words that are in the query. |
| `rank` | 15 | The share of the others in the window that have less `popularity`, or whatever the rank field is. |

- `words` and `headline` count the distinct [words by which `q` is matched](text.md#words), so a code or an emoji is one, and a stop word none.
- The *title* is the headline fields of type text, less any HTML. The other parts divide those words into letters, numbers, and single characters of Chinese,
  Japanese, Korean or Thai.
- Only the first 10,000 characters of a listing's headline fields, in the schema's order, count in `whole_word`, `exact_form`, `adjacent` and `title_share`.
- In `whole_word` and `exact_form` a word counts by its length, up to 8, and a number by 4 more.
- With `prefix`, a completion of the last word counts in `adjacent` and `title_share`.
- With no `q`, only `rank` and the boosts count, so they can steer a category's page.

A boost or a weight moves a listing only within the window. To bring one up from further down, make it a candidate or pin it.

With [`"match": "most"`](matching.md#most-of-the-words), words are given up only if fewer than 10 listings have them all, as under any
sort. But then they are given up until `window` listings have the rest (300 by default), so that part of a title can compete with words
scattered through long descriptions. Such a search has more matches than it has under another sort.

### Freshness and other values

```json
{"q": "accent chair", "preset": "shopper",
 "boosts": [{"field": "created", "from": "2026-01-01T00:00:00Z", "to": "2026-01-31T00:00:00Z", "points": 40}],
 "candidates": [{"sort": "created:desc", "limit": 100}]}
```

A *ramp* on a number or a time gives nothing at `from`, all its points at `to` and past it, and an even share in between, rounded down to three places. `from` may be the greater,
as it is to favour low prices. A listing without the field gets nothing. No clock is read, so send the same times for every page.

Each entry of `candidates` adds to the window the first `limit` matches (100 by default) in its `sort` (`best_match` by default) that pass its `filter`, if it has one.
There may be four, with limits that add up to 1,000. Each costs about as much as a page of that size and order.

### Hits from a vector engine

With `"also": [{"id": "a7", "points": 31}]`, up to 1,000 listings match whatever their words are. They must exist and pass `scope`, the filters, and any quotes and minus signs of `q`.
They count in `total` and `facets` under any sort, but not towards the 10 matches that rule out typos.

Under `relevance` all are in the window, and get their `points` as a boost. One that does not match by its words has 0 for `words` and `headline`, so it needs
some 150 points to pass a good title. In `best_match` those come last.

### Pages

Every page of a snapshot scores the same window, so no hit repeats or is skipped at its edge, with a cursor or with `offset`. With
`newest: true`, a change to one listing can move others into or out of the window and alter their `rank`, so those may repeat or be
skipped too. A further filter changes the window, and so may reorder the hits that remain.

### Scores for an outside re-ranker

`scores` has an entry for each hit. It is `null` for a hit that is pinned or beyond the window. Set `limit` to the window to get them all.

```json
"scores": [null, {"score": 175.995, "words": 1.000, "headline": 1.000, "whole_word": 1.000, "exact_form": 1.000,
                  "adjacent": 1.000, "title_share": 0.400, "rank": 0.333, "boosts": 0}]
```

### Beside BM25

How often the same product is among the first ten hits, and first, when one shop's listings are searched by another shop's whole titles:

| | 1,113 Amazon titles in 3,226 Google listings | held-out half | 1,291 Google titles in 1,363 Amazon listings | held-out half |
| --- | --- | --- | --- | --- |
| `best_match`, every word | 56.7% / 46.1% | 56.7% / 45.6% | 30.2% / 27.2% | 28.7% / 24.8% |
| `best_match`, `most` | 97.3% / 70.7% | 97.2% / 69.2% | 89.5% / 67.8% | 89.6% / 64.3% |
| **`relevance`, `most`** | **98.4% / 75.6%** | **98.1% / 73.7%** | **99.0% / 84.3%** | **98.6% / 83.1%** |
| The same with `"window": 100` | 98.3% / 75.6% | 97.7% / 73.7% | 98.2% / 83.9% | 97.9% / 82.8% |
| Lucene's BM25, all text as one field | 96.0% / 66.4% | 95.1% / 65.3% | 95.7% / 71.6% | 95.5% / 70.1% |
| Lucene's BM25, that plus title and maker as a second field | 98.0% / 71.7% | 98.3% / 70.4% | 99.1% / 81.4% | 99.0% / 79.5% |

The weights and the window were chosen on the other half. `best_match`'s order was chosen on all of it. No listing has a popularity.
Lucene 10.6 uses its `EnglishAnalyzer` and matches any word. Unlike BM25, no part of the score counts a word across listings, so a rare
word weighs no more than a common one of its length.

```sh
bin/tessera-bench recall DIR [--held-out]
```

`DIR` holds the Amazon-GoogleProducts benchmark, under CC BY 4.0, from the database group of Prof. Erhard Rahm at the
University of Leipzig (Köpcke, Thor and Rahm, "Evaluation of entity resolution approaches on real-world match problems",
VLDB 2010). `--help` names the files and columns. The figures are from the copy in zinggAI/zingg, `examples/amazon-google/`,
re-encoded as UTF-8, with two descriptions emptied.

## Pinned listings

`"pinned": ["a7", "a3"]` puts up to 100 listings first, in that order, under any sort.

- A pinned listing need not have the words of `q`. It must exist and pass the filters, quotes and minus signs.
- It is not shown again further on, and under `distinct` it stands for its group.
- `total` and `facets` count only matches, so they leave out a pinned listing that lacks the words.

## Highlights

`"highlight": ["title", "description"]` names searched fields. `highlights` then has an object for each hit, with a list of each field's
values:

```json
"highlights": [{"title": ["Blue <mark>denim</mark> <mark>shorts</mark> &lt;XL&gt;"], "description": []}]
```

Each value is whole, and is safe as HTML: `<`, `>`, `&`, `"` and `'` are escaped, and `<mark>` is the only tag. A seller's own markup
comes back as text, and neither it nor hidden text is marked. Each place that has a word of the query is marked, whether as a plural, a completion, a typo, a stem or another spelling.
A synonym or a spelling of several words is marked if the listing has them all, in whichever fields. Only the first 10,000 characters of a value get marks.

A page whose texts would take several seconds to mark gets `too_large`, which says how many hits fit. That is over 1,000 with 10 kB of English prose each, and about 60 with the worst tables of sizes.

## Why a listing does not match

`"explain": ["a7"]` asks about up to 20 listings, in the same snapshot as the hits.

```json
"explanations": [{"id": "a7", "exists": true, "matches": false,
                  "missing_words": ["linen"], "failed_filters": ["stock"], "excluded_by": []}]
```

| member | meaning |
| --- | --- |
| `exists` | If false, `matches` is false and there are no other members. |
| `matches` | Whether it is counted in `total`. A match may still be on a later page, or left out by `distinct`. |
| `missing_words` | The words of `q` that it lacks, folded, after any prefix, typos and synonyms. With `most`, a match may lack some. |
| `failed_filters` | The entries of `filter` that do not hold for it. An operator is named as a whole, such as `$or`. |
| `excluded_by` | The entries of `exclude` that hold for it. |

## Speed

The target is five times OpenSearch's rate, with p99 under 20 ms. Figures in bold miss it. This is **one run at 4M on an overloaded
machine**, a 32-core AMD EPYC virtual machine with a load average of 60 to 130 from other work. Plain searches had a p99 of 69 ms in the
same run, so the latencies say little. Nothing here has been timed at 40M.

| search | a CPU-second | times OpenSearch | by rate | p99 ms | OpenSearch's |
| --- | --- | --- | --- | --- | --- |
| A word, one hit for each seller | 1,250 | 6.7 | **4.2** | **43** | 204 |
| A category, cheapest for each seller | 1,250 | 7.1 | 5.6 | **26** | 460 |
| All listings, cheapest for each seller | 1,110 | 160 | 168 | 19 | 1,210 |
| A word, by a field of three values | 1,380 | 25 | 29 | **23** | 525 |
| A word, by seller, the tenth page | 2,720 | 20 | 18 | **24** | 582 |
| A word, by stock and then price | 577 | 7.5 | 8.1 | **96** | 267 |
| All listings, the same | 1,260 | 233 | 171 | **21** | 413 |
| A word, at offset 1,000 | 2,070 | 20 | 11 | 16 | 264 |
| All listings by price, at offset 9,980 | 58 | 14 | 8.2 | **80** | 617 |
| 50 listings by id | 2,470 | 12 | **3.3** | **33** | 26 |
| Two words, by `relevance` | 1,890 | 5.4 | **3.8** | **26** | 30 |
| The same with two boosts | 2,320 | 7.1 | 5.7 | 17 | 83 |
| The same with a pin | 2,680 | 7.5 | 8.1 | **35** | 32 |
| Most of six words, by `relevance` | 274 | 22 | 18 | **29** | 269 |
| Two words, with descriptions marked | 1,400 | 8.2 | 6.1 | 15 | 117 |
| Two words, with an explanation | 8,950 | 11 | 7.1 | **25** | 25 |

```sh
bin/tessera-bench compare --against opensearch --against-alone --against-java-options='-Xms4g -Xmx4g' --runs 1 --variant relist \
    --updates 500 --searches 500 --steady --warm-up 20s --duration 3s --each 2s --primary-cores 4 --replica-cores 4 --driver-cores 2 \
    --features 'distinct.*|.*-by-keys|offset.*|50-gets|relevance.*|highlight|explain'
```

One seller has a tenth of the listings. OpenSearch uses `collapse`, `from`, `_mget`, its highlighter and `_explain`. For `relevance` it
uses BM25 with no frequencies or lengths, and gives other hits. Its one node also takes the updates, and it had been sent more plain
searches than it could answer just before.

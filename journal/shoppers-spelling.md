# Analysis 2: who pays for a spelling

## The problem

175 invented searches of 31 kinds, labelled by a language model, all failed under analysis 1: `airfryer`, `case for ipad`, `55 inch`
against "55in", `红色连衣裙`. [Analysis 1](analysis.md) keeps a search a plain conjunction by giving the listing every spelling. That
cannot go much further, since most of these would need a dictionary or a term for each pair of words. And an answer must stay a function
of the request and the snapshot, on data that nobody has re-indexed too.

## Four places to put a rule

| place | who pays | what went there |
| --- | --- | --- |
| The listing | Every write with such text, and every replica's disk | What only the listing knows: HTML, the parts of a model's name, a number's plain form, stems |
| The query, always | Just queries that the rule applies to. They lose the shortlist of the literal path. | Units, hyphens, umlauts, elision, breaks in a Chinese run, Korean typing, ids |
| The query, if nothing matches | Searches that find nothing | Joining and splitting words, other endings, other languages' stop words |
| The query, if no listing has the word | Misspelt searches | Typos in four letters, in a start, and in a synonym |

The second and third reuse what synonyms and typos had: a word is a union of conjunctions, and a guess is a near match. So the executor did not change.

Options that lost, all by reasoning:

- **Index each pair of neighbours**, so that `airfryer` finds "Air Fryer" with true adjacency. It about doubles a title's terms, nearly all
  of them rare, and they would be completions of prefixes and neighbours of typos.
- **Always split.** Without positions, `carpet` would find "pet seat for the car" in a shop full of carpets.
- **Split when fewer than ten listings have the word.** Better for a catalogue with a few stray spellings. But most words of any catalogue are
  that rare, and an exact search for one would then return listings without it. So the threshold is none, and about 130 compounds that we
  know to be spelt both ways are always joined and split. The price: one listing with "Rainjacket" hides every "Rain Jacket" from `rainjacket`.
- **Index every name of a unit**, or the id as a word. The first is ten terms for each measure, the second one unique term for each listing. A listing
  already has its number joined to the next word, and a segment already has an index of ids, so the query can do both for nothing.
- **Guess at any ending.** A bare `e` or `er` makes a plane a plan and a shower a show. Endings of equal length are a typo, which the request did not allow.

## Typos only when few match

`tablet` sorted by price began with tables. We could have dropped typos under a sort alone, but then a sort would change the total. So ten exact matches
in the whole catalogue rule typos out, before any filter, as with [most words](most-words.md). One more listing can now take others out of an answer. That was our
objection [before](typo-look-up.md#what-is-left), and `most` had already crossed that line.

We expected this to pay for everything else. It saved about a sixth of typing's time on `market`, since most typed queries there have several words and so fewer than ten
matches. The tier of whole words, below, took that back.

A trap: the words that a node has learnt leave out those with a digit. So a mistyped start was found only if some other word shared it, or a Bloom filter erred, and
the answer would have differed between nodes. Near starts therefore complete only to words with no digit.

## Whole codes and words first

`tn-450` put "TN-660, 450 pages" first, and `cat` a catalogue. `relevance` mends that, but only if asked for. So `best_match` has a tier above the others: the headline also has the
joined code, or the unfinished word as it stands. The first version planned that tier in every segment, for 2% of all search time. Most such searches have few matches, all known
by then, and those are now just sifted.

## Languages

All searched fields share one list for each word, so a stem is a word with a mark for its language, and a query asks for the word or any of its stems.
Lucene's light Italian stemmer leaves words of five letters alone (`borsa`, `borse`), so Italian uses Snowball's. Its decompounders need a dictionary or a hyphenation grammar, and it ships neither.
We cut wherever German spelling allows, which also gives parts that are no words. They are seldom asked for. We did not measure how often one is. Polish needs a further jar, which we could not get.

## Results

| | passed |
| --- | --- |
| The 175 cases, default schema, through HTTP | 155 |
| Of the other 20, with the title's language set | 10 more. Two are Polish, two are inside a run of a code, five want filters to ignore case, and one is mislabelled. |
| 144 fresh cases, at their first run | 141. Two were real gaps, since mended, and one was mislabelled. |

The fresh cases were written after the rules and by their author, though before any run. So they show that the rules do what was meant, and little about what was not thought of.

On 4,766 listings written by `3657139`, 5,500 searches with and without prefixes, typos and `most` got the same hits and totals from that release and from this one.

Thread CPU time on a machine whose load was near 100, so read the ratios only.

| | analysis 1 | analysis 2 |
| --- | --- | --- |
| `market`'s mix in µs, 2M listings in 6 segments; one JVM taking turns of 100 searches; two periods of 60 s | 100.1, 96.0 | 103.8, 97.8 |
| Its keyword searches alone | 38.8, 38.3 | 41.7, 40.8 |
| Parsing a put and building its share of a segment, in µs: `market` | 15.0 | 15.0 |
| The same, for 888 real product texts (ePQA) | 17.1 | 23.6; 41.9 with English stems |
| Bytes a listing: `market`; real | 598; 434 | 598; 438, or 562 with stems |

The mix cost 4.5% more before that sifting, and before a search that finds nothing got a short cut past planning. Real text pays for many small rules, of which the
patterns for numbers are the largest. Guarding those more tightly gained nothing that we could measure.

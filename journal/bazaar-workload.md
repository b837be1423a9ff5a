# The `bazaar` workload, and one command for the main number

## The problem

The speed work of `58ce59d5` was tuned on `shop`, and gave only 1.15 times on a real shop's traffic. One workload cannot show that a gain
is its own. So a second was made from other text, and frozen before the new executor was begun. `BazaarTest.isFrozen` pins its lines.

## Where the text comes from

There are only 5,477 real listings to hand, and about 5% of ESCI's 5,000 queries have all their words in one of them. [The manual](../docs/benchmarks.md#workloads) credits the data.
Only the last option was built.

| option | why not |
| --- | --- |
| `shop --text` with the Amazon titles | Five in six are software. The vocabulary stops at that of the file, and most real queries would time an empty page. |
| Chains of words, as learnt from the titles | The same vocabulary, and nothing ties a title to what shoppers ask for. |
| **Kinds of thing, and titles put together as sellers do** | The titles read oddly, so it says nothing of ranking's quality. |

A *kind* is made from each real query (54% of products), each category of the taxonomy (34%) and each real title (12%). Each has the category whose name shares its rarest words.

- One query in ten has no kind on sale. A query is cut at "without", and a word that is one edit from a listing's word is corrected. So real negations and typos stay hard.
- A title has a brand, the kind's words and perhaps a code. It is then stuffed with the names of kinds that share a word, with measures, and with scraps of real titles.
  So a query's words come together in other things' titles, and in their descriptions.
- Names and brands are spliced from the start of one real word and the end of another, and drawn from a power law without a practical end. They share starts and typos with common words, as `market`'s made-up words do not.
- Neighbouring listings are the variants of one product, 2.5 on average. They tie in nearly every part of a score, and `distinct` must pass over them.
- The title has English stems, and there are 979 rules for synonyms. `shop` has neither.
- Updates are `market`'s, with fewer that index again: 72% prices or stock, 9% popularity, 4% text, 9% whole listings and 6% new or deleted. A third go to 1% of the listings, and half come in runs over neighbours.

The ids, the generations and the history of writes are shared with `market`, so every hit can still be checked at any size. The lines of `market` and `shop` are as they were: 20,000 of each kind had the same checksum.

## No query twice

A pure function of the seed cannot promise that, since one-letter prefixes and categories run out. So `--variant unique` remembers a hash of each text, and draws again within the class.
The classes keep their shares, and each text belongs to one slice. It follows no cursor, since a second page repeats its text. The longer it runs, the rarer its queries are, so compare only runs of one length.

At first every numbered page had a broad query, of which there are few, and the test ran out of them. Now 15% keep their own text.

## Checking another release

The oracle describes this checkout. To judge 0.3.0 it had a second rule for joined words, and each change of ranking would need another. That is gone from the benchmark. Any release now gets these checks:

| answers | check |
| --- | --- |
| All | Each hit is as the acknowledged writes make it at that snapshot, passes the filters and scope, and keeps a sort by value and `distinct`. Hits, cursor, total and facets agree with each other. |
| One in 50 | If no word was given up, a hit has every word, by an oracle of that listing alone. |
| One in 100 | The primary gives the same whole answer at that snapshot. |
| Five a second, beside the timed ones | A watched seller's page, in full. |

That cannot see a listing that both nodes pass over for a query. For this checkout the oracle of the whole catalogue judges a sample too.
Replaying some 20M updates into it would take longer than the run. So `capacity` ends with five more seconds of traffic, and the oracle starts from the listings of their first snapshot, which the history gives.

`capacity` had never turned on the check of hits, and `Audit` kept only the findings of the last spell, which did not matter while only `run` used it. Both are mended.

## The command

`capacity` was the nearest thing, so it got the phase `busy` and new defaults, and no second command was made. A fixed step would meet a large merge in some runs and miss it in others.
So steps go on until a new segment has a fifth of the listings, and the worst step is reported.

Flat out with 64 pages in flight, a crowded replica of two cores shed 92% of the requests, and each refusal was sent again at once. Pages now have 32 in flight.

## Beside `shop`

`shop` has the titles and queries of WANDS (Wayfair, MIT) here. All is of seed 1.

| 4M listings | `bazaar` | `shop` |
| --- | --- | --- |
| Bytes of a listing; words of its title and description | 964; 18 and 40 | 452; 8 and 25 |
| Distinct words without digits at 40,000, 1M and 4M listings | 52k, 380k, 679k | 27k, 43k, 44k |
| Brands | 394k | 40k |
| Queries that repeat an earlier one, of 10,000, 100,000 and a million | 17%, 40%, 58% | 42%, 59%, 73% |
| Whole requests that do, of a million | 1.4% | 2.4% |
| The commonest query; the 100 commonest | 0.4%; 8% | 2.7%; 25% |

These are 4,000 searches of 0.5.0 at **1M** listings. A larger catalogue gives up fewer words: `bazaar` did in 24% of its queries at half this size. Rows marked * leave out typing and browsing.

| | `bazaar` | `shop` |
| --- | --- | --- |
| Exact matches, the median and the ninth decile * | 112; 1,943 | 30; 3,160 |
| None; under 10; 1,000 or more * | 12%; 27%; 15% | 19%; 37%; 22% |
| Typos add matches * | 8% | 11% |
| Synonyms add matches * | 17% | none |
| Words are given up * | 19% | 29% |
| Empty pages; full pages | 2.5%; 80% | 3.1%; 82% |
| Bytes of an answer | 9,700 | 4,300 |

Cost by class is from `aged` at 1M listings in 5 or 6 segments, with no writes, at the commit that added the workload. It is one run each on a crowded machine, so trust only the ratios.

| µs of CPU, and share of the searches | `bazaar` | `shop` |
| --- | --- | --- |
| page | 2,060, 23% | 650, 27% |
| refined | 1,810, 15% | 670, 14% |
| sorted | 1,420, 7% | 500, 7% |
| distinct | 2,230, 9% | 1,010, 5% |
| highlight | 4,080, 4% | 1,120, 5% |
| boosted | 2,050, 8% | 780, 5% |
| paged; numbered | 1,500, 6%; 1,310, 3% | 570, 8%; 660, 3% |
| large | 2,200, 2% | |
| typing | 1,310, 17% | 390, 19% |
| browse | 430, 6% | 300, 7% |
| **All** | **1,800** | **610** |

The slowest search took 202 ms. It was `"army green"` in quotes, with facets that ignore their filters.

## The baseline

This is the archive of `ddf90802` at 4M listings under 60,000 updates a second, on 32 quiet cores of a virtual AMD EPYC. The replica had 4. A run took 307 to 340 s.

    bin/tessera-bench capacity --home RELEASE --workload bazaar --data DIR --seed N

| seed | 1 | 2 | 3 |
| --- | --- | --- | --- |
| **Searches a second for each core, flat out** | **174** | **199** | **160** |
| Requests shed meanwhile | 14% | 0.1% | 38% |
| At 70%: p50 and p99, ms | 8; 187 | 9; 212 | 7; 71 |
| At 70%: refused | 0.13% | 0.22% | 0 |
| At 70%: ack p99, ms | 94 | 100 | 96 |
| The largest merge in that step, of the listings | 67% | 79% | 74% |
| The replica's index memory at its peak, and all its memory, MiB | 7,170; 10,100 | 7,940; 10,900 | 8,000; 10,900 |
| Wrong, of those checked in full and by their hits | 0 of 914 and 108,114 | 0 of 960 and 118,542 | 0 of 810 and 101,142 |

The answers checked in full were all sellers' pages. The primary used 4 to 5 cores and the driver under 4, so neither was the limit.

- **I expected about half of the 669 that a real shop's traffic gave, and it is a quarter.** A page costs over 5 ms with replay. It has not been profiled. It is likely harder than most shops' traffic, so a gain here must show on `shop` too.
- The seeds differ by a fifth, so compare builds seed by seed.
- 32 pages in flight wait some 45 ms at this speed, which is still enough for the replica to shed some. That may cost the old release a little of its rate, and favour one that is faster.

`f7f2ad16`, with the same executor, gave 194 on seed 3 in one run, and a p99 of 207 ms at 70%. So runs of one seed may differ by as much as seeds do.
Its oracle had the 4M listings after 95 s, but had not judged 250 answers 310 s later, when the run was stopped. The machine was mostly idle by then, so I take it that a few slow answers held up the rest, which were judged in order.
They no longer wait for each other, and `capacity` gives them 60 s and counts only those that were judged. **That has not been run at 4M.** At 200,000 listings the oracle agreed with all of 1,000 pages.

The first end-to-end test of `bazaar` called right answers wrong, because its cluster had the default schema. `run --to` would do the same, so create such a cluster with what `workload schema` prints.

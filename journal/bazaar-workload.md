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

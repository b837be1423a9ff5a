# One listing hid all those that spell a word otherwise

`joined-words-lose-hits`. **Found by** a model that tried the product as a new user.

**How it showed.** One listing titled "toybox" took `toybox` from 102 hits to none. On WANDS, `bunkbed` found 1 listing and `bunk bed` 201. A new synonym could do the same.

**Cause.** Words were joined, split or given other endings only [when nothing matched](../shoppers-spelling.md). The larger the catalogue, the likelier that something does.

**Fix.** `Guesses` goes by the query alone, and its matches rank as typos do. Any threshold would only have moved the cliff. Without `typos`, `most` or another language's stop word,
whether a listing matches now depends on no other listing, so partitions need not agree on a count for it.

## Parts that lie far apart

The index has no positions, only a bit for the headline. We counted what splitting adds on WANDS's 42,994 products, by a script with a rough tokenizer.

| parts in the title | WANDS's 480 queries: neighbours | apart | ESCI's 5,000: neighbours | apart |
| --- | --- | --- | --- | --- |
| both | 38 | 1 | 32 | 40 |
| one | 8 | 60 | 33 | 376 |
| none | 12 | 285 | 24 | 1,329 |

The exact matches were 26,609 and 42,372. Only the last option was built.

| option | outcome |
| --- | --- |
| Only in the headline | Little junk, but it loses half of the true matches, and 39 of the 53 for `bathmat`. |
| Both in the headline or both outside | Keeps most of the junk, and loses "Toy chest" described as "a toy box". |
| Read each candidate's stored text | Exact, but unbounded. `cottonwood` has 112 candidates here and no true one: a million at 400M listings, whose text may be on the disk. |
| Index pairs of neighbours, or their hashes | Exact, but it about doubles the postings and needs a re-index. |
| **Anywhere, but in the headline if a part is in any prose** | Ships. `with` and `out` alone gave 973 of ESCI's 1,745 far matches, and `out` and `door` 241 of WANDS's 346. |

So junk remains: `bedroom` finds a bed for any room, after all exact matches. Once phrases can be searched, a split should become one.
Other endings count only in the headline, or every search would be stemmed. So `wood` no longer finds "wooden" in a description, as it did in a catalogue with no "wood".

## Relevance

nDCG@10 on 320 of WANDS's judged queries, labelled by Wayfair's annotators, through real clusters.

| request | title and description: 0.3.0 | now | with more fields and stems: 0.3.0 | now |
| --- | --- | --- | --- | --- |
| Defaults | 0.414 | 0.421 | 0.461 | 0.462 |
| `most` and `typos` | 0.705 | 0.705 | 0.677 | 0.677 |
| and `relevance` | 0.746 | 0.750 | 0.751 | 0.752 |
| and a window of 1,000, with tuned weights | 0.751 | 0.754 | 0.753 | 0.755 |

## Cost

Thread CPU time of parsing and searching, without HTTP or writes, at 1M listings in 15 segments. One JVM ran 0.3.0 and the new code in turns of 100 searches.
The machine was crowded, so read only the ratios. The first two versions were not committed.

| version | `market` | `reference` | real queries |
| --- | --- | --- | --- |
| Every guess is looked up in every segment | +53% | not run | not run |
| The node's `Vocabulary` is asked, and the guess leads its plan | +12% | +100% | not run |
| **Guesses are sieved by a hash before any string is made** (`1673cfa1`; run with a larger heap) | +7%, +8% | +74%, +77% | +55%, +57% |
| The words that have no guesses first rule out segments (`51ffe111`, removed) | +5%, +6% | +68%, +74% | +55%, +56% |

The real queries are WANDS's and ESCI's, with no filter or facet, over 500,000 draws of WANDS's products: 84 µs before and 131 after. 1.7% of their answers changed length. So this is not yet cheap.
The profile has a third of the added time in looking up the lists of guesses and words, segment by segment, and about as much in intersecting them.

We expected the look-ups of guesses to be the whole cost. That holds only while guesses are no words. `reference` spells numbers in base 75, so each word of eight letters is two
commoner words, and those searches run a second search. 5.1% of its answers changed length, and 0.1% of `market`'s. That second search takes the general path, segment by segment.
Running each guess as a literal search, and keeping the intersection of its parts, are the next things to try. A search with a guess that may match also keeps no exact counts of facets.
Every node now learns its words, as only those asked for typos did. That cost, under writes, was not measured.

**What failed.** The sieve first also ruled out a part before it was stemmed, so `gartenstühle` missed "Garten Stuhl" on a node that had learnt its words. The differential test caught it.

## What followed

- **The benchmark's check** assumed that only watched listings can have a watched word. It now also searches for the parts, and gives those listings to the oracle. Its limit on answers checked in part is unchanged.
- **That check was still wrong under `most` and `relevance`**, and `BenchmarkIT` failed. An oracle of all 5,000 listings agreed with the engine on the failing search, and on the run's 23 others under `most`.
  The check had scored a page's hits among themselves, but a score's `rank` part counts the whole window. It also missed that other matches can save giving up a word, so that fewer watched listings match.
  A first page is now judged by an oracle of its hits and the watched candidates together. If it is full and by relevance, `PartialWindow` takes only the order of `rank` as known, and every other part as exact.
  These answers count as checked in part: a missing match that is not watched would pass. Fetching every such match under `most` would tell more, and was not built.
- **Cursors.** By its text alone nearly any `q` may differ from 0.3.0, and refusing them all would end every shopper's paging during an upgrade. So `PreviousMatching` asks the snapshot.
  Until the formats rise, each page with a cursor pays about one more search for that. It errs towards refusing.

**Tests.** `NoHitIsLostTest`, `SpellingCataloguesTest` and `CursorsTest`. The first also passed with `-Dtexts` on WANDS, ESCI's queries and Shopify's German and Japanese categories.

## Half-typed words, rules for parts, and relevance

A model that tested the fix found three gaps. With `prefix`, `rainjack` and `bird bat` found nothing. A rule for `sofa` skipped `cornersofa`. And under `relevance`, "Bunk bed" passed a listing with "bunkbed" in its description.

- **Starts.** The last two words also count as the start of one, from five letters. The last word also counts as a word and a start of three letters or more. With fewer, `chairs` would be `chair` and any word in s.
  Any prose has most starts of three letters, so those count only in the headline. A joined start completes to no word with a digit: the node's `Vocabulary` lacks those, and can then rule out nearly every such start with one cache miss.
- **Rules.** Each part of a split is looked up as a query of one word, and either or both may be had by a synonym. Cursors keep these. No sieve applies, since the shop may have no "sofa" at all.
- **Relevance.** Listings that lack a word may rightly outscore exact ones, so "last" needed a definition. Only the third was built.

| option | outcome |
| --- | --- |
| Guessed matches last in the window | For `red rainjacket`, "Red mug" would pass "Red rain jacket". |
| Cap their scores at the worst exact match's | The same, whenever one exact match is poor. |
| **If the window has one, the exact matches come first** | Ships. Other windows keep their order, and a partition need only send one more bit for each candidate. |

The preset's nDCG@10 on WANDS went from 0.750 and 0.752 to 0.747 and 0.751 under the two schemas. 0.3.0 has 0.746 and 0.751.
The first test of this order passed without the fix, since a query of one word gives the two listings equal scores. It now has a second word.

Keeping [the intersection of a split's parts](../near-matches.md) won back 6% on real text. The cost on `market` is not shown to be gone: in one noisy run its mix matched 0.3.0, but its `keywords` took 52 µs against 46.

**Left.** Typos, `most` and other languages' stop words still go by counts over the catalogue. A word is not split in three. A rule applies to a part as it is written or in the plural, and not by its stem.

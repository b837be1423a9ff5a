# Prefixes, typos, most words and synonyms

Four ways to find listings that do not have every word of `q` as it was typed. They can be combined, and each works
with filters, sorts, cursors, totals, facets and exports ([search.md](search.md)). None has a cap on expansions, so an
answer still depends on the request and the snapshot alone.

A search box usually wants all of them:

```sh
curl $NODE/v1/search -d '{"q": "stainles steel ket", "prefix": true, "typos": true, "match": "most"}'
```

## Prefixes

With `"prefix": true` the last word also matches every word that starts with it. A space after it says that it is
finished.

| `q` | finds | does not find |
| --- | --- | --- |
| `red k` | Red kettle | Reddish kettle |
| `batteri`, `glasse`, `kniv`, `wome` | battery, glass, knife, woman, and their plurals | |
| `cats` | cat, catsuit | catalog |

From four letters on, the start of a plural finds its singular. With fewer it does not, so `mic` finds "mice" but not "mouse".
From three letters on, a headline with the word itself comes before one with a completion. Japanese, Chinese, Korean and Thai match inside a run anyway, and the last letter may lack its marks
([text.md](text.md)). A number may be cut inside a group or a fraction: `10,0` finds "10,000", and `3/1` finds `3/16"`.

## Typos

With `"typos": true`, if fewer than 10 listings match exactly, a word also matches those a few *edits* away. An edit adds, drops or changes a letter, or swaps two
neighbours, anywhere in the word.

| letters typed | edits | example |
| --- | --- | --- |
| up to 3 | 0 | |
| 4 | 1, if no listing has the word | `nkie` |
| 5 to 8 | 1 | `ketle`, `ekttle` |
| 9 to 40 | 2 | `refirgerater` |

- A word with a digit has no typos, and is not found by one: `iphone6` never finds `iphone5`.
- Edits are counted to the singular or the plural, whichever is nearer: `batteriez` finds "battery".
- Edits stay within the word's alphabet (its Unicode block, after accents are folded). A word that mixes alphabets, or has letters beyond U+FFFF, has none.
- Those 10 are counted in the whole catalogue or the `scope`, without synonyms, `filter` or `exclude`. So `tablet` finds no "table" in a shop that sells tablets, under any sort or filter.
- With fewer, a word that is spelt right finds its neighbours too. They count in totals and facets, and
  come last in `best_match`. A sort by value mixes them in.
- With `prefix`, a start of five letters or more that no listing has may hold one edit: `haedph` finds "headphones". Under `"preset": "shopper"`, so may one of four.

## Corrections and suggestions

```sh
curl $NODE/v1/search -d '{"q": "stainles ket", "preset": "shopper", "prefix": true, "suggest": 5, "fields": [], "limit": 50}'
```

```json
"corrected": "stainless ket", "suggestions": ["stainless kettle", "stainless kettlebell"]
```

Both come from the page's hits, so they keep to the scope and the filters, and a greater `limit` gives more choice.

- `corrected` is there if some word is in no hit as typed, and in some hit with a typo. It has that word as the first such hit spells it.
- Each hit that has all the other words, as typed or corrected, suggests the first word of its headline that completes the last word of `q`, or if that is finished, the word that follows it. The commonest come first.
- A `q` of over 32 words gets neither, nor does text without spaces. Only 10,000 characters of each hit are read.

## Most of the words

With `"match": "most"`, if fewer than 10 listings have every word, those that lack one word match too. If that still
makes fewer than 10, so do those that lack two, and so on down to those that have a single word.

Those 10 are counted in the whole catalogue or the [`scope`](search.md#a-country-or-a-shop), with the request's prefix and typos, but without synonyms. Those, `filter` and `exclude`
apply afterwards. So a filter only takes matches away, and a facet's count is what ticking it gives.
A cluster that came straight from 0.1.0 counts them within the filters, as that release does, until it is [re-indexed](schema.md#re-indexing).

The answer has `"fallback": true` if any match lacks a word. Sorts, totals, facets and exports all cover the same matches,
except that [`relevance`](ranking.md#relevance) gives up words until it has a window's worth.
With `newest: true`, a later page may be taken from more or fewer of them.

## Synonyms

```sh
curl -X PUT $NODE/v1/config/synonyms -H "Idempotency-Key: $(uuidgen)" -d '{"synonyms": [
  {"words": ["sofa", "couch"]},
  {"words": ["tv stand", "media unit"]},
  {"from": "apple phone", "to": "iphone"}]}'
```

```json
{"seq": 1043, "token": "..."}
```

| rule | meaning |
| --- | --- |
| `words` | Each of these finds the others. |
| `from`, `to` | Each of the first also finds each of the second. Either is a phrase or a list of them. |

- A rule applies where `q` has its phrase's words side by side and in order, in [any spelling](text.md#what-makes-no-difference) or by their stems, or as one word.
  A rule for `1l` is one for `1 litre`, and one for `t-shirt` is one for `tshirt`. A rule for `carpet` is one for `car-pet`, but not for `car pet`.
- In Japanese, Chinese, Korean and Thai it also applies inside a run: under `スマホ` and `携帯`, `スマホケース` finds "携帯ケース".
- A synonym finds all that it would if it were typed, and ranks as it would. Rules are not chained.
- With `prefix`, a rule applies from the fourth letter of its phrase. When typos count, it applies despite them, and a word of a synonym that fewer than 10 listings have gets its own.
- A new rule takes no match away. So under `most`, in a shop with only couches, `grey sofa` finds the grey couches, and then all else that is grey or a couch.
- Synonyms apply to every search and export, unless it has `"synonyms": false`.
- The request replaces all the rules, and needs the admin role. It takes a seq as a batch does, so the rules change at
  that snapshot on every node, and its token works as a write's. Older snapshots keep the old rules, and so do cursors, even with `newest`.
  A cursor holds up to 1,500 bytes of synonyms, and none until an upgraded cluster's formats have risen. One that lacks its synonyms gets 400 with `newest` after a change,
  under `best_match`, `relevance` or `distinct`. Under other orders it takes the new rules. If only those for typos did not fit, the first page that needs them gets 400.
  No listing is indexed again.
- `GET /v1/config/synonyms` takes `token`, `at` and `fresh`, and gives `synonyms` and `since`, the seq that set them (0 at first).
  Send that number as `if_since` beside `synonyms`, and the change gets 400 if other rules were set in between.
  In a [restored or founded cluster](backup.md#restoring), send the same answer's `token` too. Sending
  the rules that are in force changes nothing, so a change is safe to repeat.
- The limits are 1 MiB of rules, 8 words in a phrase, and 100 synonyms of one phrase. Text without spaces counts as one word, of up to 50 characters.

`bin/tessera synonyms show` and `bin/tessera synonyms set FILE` do the same from the command line.

## Ranking

`best_match` puts first the *exact* matches, which have every word with no typo: those with every word in a headline
field, then the rest. Among the former, those come first whose headline also has each code whole (`tn-450`, and not "TN-660, 450 pages"), or if
`q` has no code, its unfinished word as it stands. Another spelling, a stem or a synonym of that counts too, and so does being the listing whose id was typed. The *near* matches follow, by these in turn:

1. fewest words lacking
2. no word that needs a typo
3. fewest of its words outside the headline, where one that the headline has with a typo counts as inside
4. fewest letters in the words lacking, since long words tend to be the telling ones

Ties are in rank order, so among equally good matches the most popular is first.

Nothing here depends on any other listing, so a search can stop early. But a word in a long description counts no less than in a short
one, and it makes no difference where in a title the words stand. [`"sort": "relevance"`](ranking.md) goes by those too.

## Speed

The cost of these searches goes mostly by the number of segments, and by how many words a start or a typo stands for. A node keeps these
to cut it. It works them out from the searches that it gets, and none changes an answer.

| | memory | until it has it |
| --- | --- | --- |
| [The words of its segments](../typo-look-up.md), for typos and for joined and split words. Words with a digit are left out. | 64 to 256 bytes a word, off the heap. The table stops growing at a sixth of the loaded index, or at 1/32 of the heap's size if that is more. | Each segment's dictionary is asked, and the search spends some time on learning. Segments that do not fit in [index memory](commands.md#node) are never learnt. |
| [Merged lists](../prefix-lists.md) of the starts that are typed most | Index memory: up to 48 bytes a listing, or 160 while a quarter of it is unused, and up to 16 MiB more for each segment | The lists of up to 2,047 words are read one by one in a large segment. |
| The listings with both parts of a split word | Index memory: about 4 bytes a listing at most | The parts' lists are intersected. |
| [Near matches](../near-matches.md) of searches that recur | With the other cached matches, 1/32 of the heap | The words' lists are read. |
| [Headlines that were scored lately](../scoring-speed.md) | Off the heap: up to 140 bytes a listing, within 1/25 of the heap's size | The stored listings are read. |
| [The typos of words that were typed lately](../results-page-cost.md) | Up to 1/128 of the heap | They are found among the node's words. |

With `most`, a segment seldom costs more than two passes over the lists of the query's words, however many are given up.

The target is five times OpenSearch's rate, with p99 under 20 ms. Figures in bold miss it. They are of commit `0a43afb`, which had
neither merged lists nor that bound.

| search | 4M: a second | times OpenSearch | p99 ms | 40M: a second | times OpenSearch | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Prefix of one letter | 43,700 | 6.9 | **70.8** | 48,800 | 8.5 | **33.6** |
| Prefix of two | 41,900 | 7.3 | 5.5 | 51,800 | 8.9 | 1.4 |
| Prefix of three | 43,900 | **4.97** | 7.5 | 56,800 | 8.6 | 1.7 |
| 1 to 3 words, the last cut anywhere | 21,700 | **3.5** | 9.3 | 7,700 | **3.4** | 14.3 |
| Typos allowed in 1 to 3 words, none made | 10,100 | 5.7 | 5.7 | 3,640 | **4.5** | 13.1 |
| The same, one made | 14,800 | 7.3 | 4.4 | 5,680 | 6.5 | 12.8 |
| One word of nine letters, so two edits | 2,530 | 9.1 | 16.0 | 2,400 | 15.2 | 11.0 |
| Most of 4 words, one a stray | 27,200 | **3.8** | 5.5 | 8,770 | **2.6** | 6.2 |
| Most of 8 words, two strays | 11,600 | **2.8** | 4.2 | 2,530 | **1.9** | 16.8 |
| Prefix, typos and most together | 7,580 | **2.4** | 11.3 | 2,430 | **2.8** | **35.7** |
| Synonyms, under 5,550 rules | 40,700 | 6.6 | 5.9 | 20,500 | 7.9 | 5.2 |
| Five price ranges | 48,800 | 8.2 | 1.7 | 33,600 | 12.2 | 1.8 |
| Sidebar: three facets, two ignoring their filters | 29,500 | 11.0 | 5.5 | 12,300 | 10.3 | 6.3 |

```sh
bin/tessera-bench compare --workload reference --against opensearch --against-prefixes 3 --against-alone --runs 1 \
    --primary-cores 6 --replica-cores 6 --driver-cores 2 --updates 500 --searches max --duration 5s \
    --features 'prefix.*|typos.*|most.*|price-ranges|sidebar|synonyms' \
    --listings 40000000 --warm-up 90s --each 6s      # at 4M: --warm-up 40s --each 4s
```

**One run at each size**, of commit `0a43afb`, on 8 cores of a 32-core AMD EPYC virtual machine whose other cores, memory and disk were
busy with other work. Each search goes through HTTP to one node on 6 cores: flat out for the rate, and then in an open loop at half
that rate for p99. There were 500 updates a second. None of the 7,042 checked answers was wrong.

- The driver's two cores hold back the rates above 40,000. By searches per CPU-second, the three prefixes are 9.0, 12.6 and 5.4 times
  OpenSearch's at 4M, and 18.2, 17.9 and 9.6 times at 40M.
- One letter is timed first, in a JVM that has seen no prefix. Run again at 4M with `--each 15s`, its p99 was 5.6 ms.

OpenSearch 3.9 is set up as in [benchmarks.md](benchmarks.md#the-peers), but with no replica, so the node that searches also indexes those
updates. Its p99, at half its own rate, was 4 to 39 ms at 4M and 10 to 68 ms at 40M. It does an easier job in places:

| feature | OpenSearch's request |
| --- | --- |
| Prefix | `match_bool_prefix`, with starts of 1 to 3 letters indexed (`index_prefixes`). Its answers must equal ours. |
| Typos | `fuzziness: AUTO:5,9` as a filter, in rank order alone: exact matches do not come first. |
| Most | Any word, by BM25 with no frequencies or lengths, counted to 1,000. |
| Synonyms | A `synonym_graph` filter at search time, fixed when the index is made. |
| Facets | `range` and `terms` aggregations over the first 1,000 matches in segment order, in a further request for each ignored filter. |

## What they cost other requests

A search that asks for no feature, and has no word that starts a synonym rule, only looks for [joined and split words](text.md#joined-and-split-words), and not even for those if the exact matches settle its answer. Everyone also pays for the lists
that merges write for [common starts of words](../prefix-lists.md). Beside a build that writes none, on the reference mix:

| | with the lists | without | mean change |
| --- | --- | --- | --- |
| Searches per CPU-second of the replica, replay included | 5,890, 5,720, 6,370 | 6,250, 5,830, 6,510 | -3.3% |
| Updates per CPU-second of the primary | 46.9k, 43.3k, 46.3k | 47.7k, 42.6k, 48.3k | -1.4% |
| Bytes a listing, once loaded | 536, 533, 539 | 509, 507, 511 | +5.3% |

```sh
bin/tessera-bench run --workload reference --listings 2000000 --updates 40000 --searches 4000 --warm-up 30s --duration 180s
```

The same commit and machine. The other build has `PrefixLists.MIN_SEGMENT_SIZE` out of reach. The two ran at the same moment on the same
14 busy cores, three times, so that both met the same noise.

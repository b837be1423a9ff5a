# Single features, timed and scored

Each of these runs was made when its feature was built, in 0.1.0 or 0.2.0.

## Prefixes, typos and synonyms

The cost of these searches goes mostly by the number of segments, and by how many words a start or a typo stands for. A node keeps these
to cut it. It works them out from the searches that it gets, and none changes an answer.

| | memory | until it has it |
| --- | --- | --- |
| [The words of its segments](../typo-look-up.md), for typos and for joined and split words. Words with a digit are left out. | 64 to 256 bytes a word, off the heap. The table stops growing at a sixth of the loaded index, or at 1/32 of the heap's size if that is more. | Each segment's dictionary is asked, and the search spends some time on learning. Segments that do not fit in [index memory](../../docs/commands.md#node-options) are never learnt. |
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

OpenSearch 3.9 is set up as in [benchmarks.md](../details/benchmarks.md#the-peers), but with no replica, so the node that searches also indexes those
updates. Its p99, at half its own rate, was 4 to 39 ms at 4M and 10 to 68 ms at 40M. It does an easier job in places:

| feature | OpenSearch's request |
| --- | --- |
| Prefix | `match_bool_prefix`, with starts of 1 to 3 letters indexed (`index_prefixes`). Its answers must equal ours. |
| Typos | `fuzziness: AUTO:5,9` as a filter, in rank order alone: exact matches do not come first. |
| Most | Any word, by BM25 with no frequencies or lengths, counted to 1,000. |
| Synonyms | A `synonym_graph` filter at search time, fixed when the index is made. |
| Facets | `range` and `terms` aggregations over the first 1,000 matches in segment order, in a further request for each ignored filter. |

## What they cost other requests

A search that asks for no feature, and has no word that starts a synonym rule, only looks for [joined and split words](../details/text.md#joined-and-split-words), and not even for those if the exact matches settle its answer. Everyone also pays for the lists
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

## Beside BM25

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

## Ranking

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

## TLS and keys

| | without secrets | with |
| --- | --- | --- |
| searches a second, flat out on 4 cores | 28.4k (29.3k 22.1k 28.4k) | 25.7k (20.0k 25.7k 26.5k) |
| their p99 with 64 in flight, ms | 7.9 (7.7 9.4 7.9) | 9.1 (10.2 9.1 8.1) |
| the primary's cores, at 10,000 updates/s | 1.12 (1.12 1.22 1.09) | 1.19 (1.28 1.04 1.19) |
| acknowledgement p99, ms | 33 (33 81 32) | 35 (50 35 31) |
| shipping a GB between nodes, in CPU seconds at both ends together | 0.87 | 1.12 |

TLS and keys together cost about a tenth of the searches, and 6% of the primary's CPU. Runs of one kind differ by more than that. The first
four rows are the median and three runs of the command below, with and without `--secrets`, on the machine and commit of the
[search benchmarks](search-benchmarks.md#the-runs). The last is from 1 MB messages over loopback, on a busy machine. Connections were kept open, so
handshakes are not counted. Encryption is BoringSSL's on x86-64 and ARM64, and otherwise the JDK's, which the
[journal](../security.md) compares with it.

    bin/tessera-bench run --workload reference --updates 10000 --searches max --warm-up 25s --duration 25s --secrets FILE

## Backups

With 1,200,000 listings (594 MiB) and secrets, on loopback on an overloaded 32-core machine: a first backup took 5.7 to 6.4 s in three runs,
`verify` 1.1 s, and `cluster up --from` 27 s until three nodes served.

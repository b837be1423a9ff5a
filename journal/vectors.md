# Vector search that is a function of the snapshot

## The problem

Shops that retrieve by embeddings needed a second engine, with a second copy of every price and stock change. The usual graphs do not fit a log that ships merges.
In an earlier spike on 1M titles, Lucene's HNSW took 510 µs a vector to merge, and the merge changed 194 of 1,000 top tens.
That spike's cells were 4 to 14 times as fast at a recall of 0.95, merged by copying, and gave one answer in any segments. This entry is about making them part of the product.

## The definition

`search.similar` states it, and the oracle's `Similarity` follows it with no segments and no partitions. They share only what a codebook says of one vector: its cells, their levels, and an estimate.

- Both sides are rounded to bytes in the same way, so `id` equals sending that listing's vector, and an export imports as itself.
- A cosine is an integer product, one correctly rounded root and one division, in millionths. Thousandths, as the other parts have, would be too coarse for a model such as e5, whose cosines lie close together.
- Lanes only ever sum integers. `VectorColumnTest` pins a checksum of cells, sign codes and estimates.

## Where a vector is kept

| option | verdict |
| --- | --- |
| In the stored listing as text, and again in a column | No. Every hit would copy and checksum it, and a flush would carry it twice. |
| In a column, joined to the listing by each of its readers | No. There are a dozen readers. |
| **In a column, laid over the stored listing as an overlay is** | Built. `LiveSegment.stored` and `HitWriter` are the two joins, and hits that wait for the disk needed no change. |

On its way through a write, a vector is a binary member that carries its cells and sign codes, with the codebook's fingerprint. So a change of rank or title indexes the listing again without placing it again.
Two such members are equal if their codes are, so a whole put for the sake of a price is still made in place. Such a put does place its vector first, for nothing, as it analyses its text.

It comes back as integers, not base64. With base64, 384 bytes would read as 96 floats after a re-index to 96 dimensions.
A get returns it though a hit does not, or a get followed by a put would lose it.

## Where the codebook is kept

| option | verdict |
| --- | --- |
| Cells derived on each node | No. A snapshot could not be searched until that was done, and every replica would pay for it. |
| A member of `Config`, and segments with sections for two codebooks | The least work for a cluster, but it needs its own reports, gates and proofs for takeovers, partitions, backups and followers. |
| **A member of the schema** | Built. Editions already switch at one seq under all of those. |

The price is that a new codebook rewrites every segment with two editions. `Reindexer` analyses no text for it, but flushes meanwhile do so twice.
The second price is size. Every checkpoint has the schema, so all codebooks together are held to 3 MB, which is 8,192 cells of 384 dimensions. The coordinators' record and `GET /v1/config` get the schema without them.
**Past about 4M vectors, cells therefore grow instead of multiplying.** A catalogue of 400M needs the codebook as a file that the configuration names.

## Two levels

A cell's centroid could be a group's plus one of a shared set of residuals, which gives 65,536 cells in 200 KB. We did not try it, and expected poor cells, since residuals of different topics share little.
Each group has its own cells instead. A listing is compared with all groups and with the cells of six. A query takes the groups in four rings, and mostly opens one.

The spike sorted all cells for each query. Here a ring's range of closeness is cut into 64 levels, and a search takes whole levels. That needs no sort, and gives partitions a small thing to agree on.

## Partitions

The Census answers yes or no, and this question has 256 answers. So `NearestGather` runs before the search and settles the ids, which then act as `also` does. Cursors leave them out of their fingerprint.
Each partition assumes that the others are like it, and replies with its count at each level. Only those that stopped at a wrong level are asked again. That is one or two more rounds, and a further one for `id`.
Each partition sends all of its best entries, and not its likely share. With many partitions that is the first thing to cut.

## Figures

From [`VectorRecall`](../experiments/VectorRecall.java): 250,000 generated titles of the shop workload and 1,000 real queries of WANDS and ESCI, embedded by all-MiniLM-L6-v2. They lie in 16 segments, with 1,976 cells.
Times are one thread's CPU from a request's bytes to its answer, at a load of 50 to 200 on 32 cores. **They differed up to threefold between runs of one build, so trust the recalls and the ratios within a run.**
Recall is of the ten nearest, against an exact scan of the same bytes, over 300 queries.

| recall; µs, at a fixed count of entries | 2,000 | 6,000 | 12,000 | 24,000 | exact scan |
| --- | --- | --- | --- | --- | --- |
| No filter | 0.884; 520 | 0.940; 520 | 0.958; 1,130 | 0.973; 1,870 | 27,600 |
| 50% pass | 0.905; 400 | 0.947; 860 | 0.965; 1,940 | 0.974; 3,630 | 19,500 |
| 5% | 0.944; 1,330 | 0.963; 3,670 | 0.990; 6,020 | 0.997; 10,190 | 6,400 |
| 0.5% | 0.998; 780 | 0.999; 870 | 0.999; 840 | 0.999; 750 | 940 |

The default effort was then three entries for each cell, which is 5,900 here. That is a recall of about 0.94, a little under the 0.95 at which the targets are set.

| change | gain |
| --- | --- |
| Past 32 cells fewer entries do, down to a quarter. A fixed count made a filter of 5% pay for recall that nobody asked for. | With the next: 3,800 to 1,200 µs at 5%, and recall from 0.963 to 0.944, beside 0.938 with no filter. At 50%, recall is 0.930. These are of 100 queries. |
| Scattered entries are fetched 64 at a time (`Estimator`). Their misses had been over half of the profile. | Not timed alone |
| A cell whose rows mostly pass is read in sequence, without that | 7% with no filter and at 50%, in turns within one JVM |
| Two rounds of rotation in place of three | 86 to 70 µs to analyse and place a listing, in different runs. Recall was the same. |

Training took 8 to 9 s for 83,000 samples. A merge takes 9 µs for a whole listing, which has 740 bytes with its vector.
A page of text took 550 to 1,240 µs here. Scoring its window by cosine added nothing that could be told from the noise, and the 100 nearest made it 2,500 to 2,950.
**So a hybrid page is 2.4 to 4.6 times a page of text, and the target is one.** Over half of that is the scan, at some 100 ns an entry where the spike had 30, on a quieter machine.
Its profile is flat: a third in the estimate's scalar bit counts and their bounds checks, and the rest in rows, docs and heaps. The spike counted bits with AVX-512, which is the first thing to try.

**Searches with no vector cost what they did.** In step on `shop` at 4M, the commit before took 1,257 µs and this one 1,262, and none of 12,000 answers differed. `bazaar` was not run.

## Tests

`SimilarSearchesTest` adds the field to a catalogue and changes its codebook twice, and puts random searches to the oracle and to partitions. It failed at once when we let the gatherer keep a partition's wrong level.
`VectorsIT` waits for a real cluster to train by itself, and wants the same answers from every node and from a restore into other partitions. `VectorColumnTest` also passed with SSE alone and with AVX2 alone.
A fifth of the simulator's layouts have a vector field. Its catalogues have at most 60 listings, so there the levels never cut a scan short.
With the field in every layout, 130 seeds of `cluster` and 48 of `partitions` passed, with 36 changes of codebook and 10,600 searches by vector.
Once, outside the suite, two partitions took two codebooks of 2.3 MB in turn, for 4,096 dimensions. Each was in force some 6 s after it was logged, and all six nodes gave one answer.

## Training

The primary's `CodebookKeeper` counts, samples and measures through the node's own API. So partitions, pins and shedding needed nothing new, and a sample by the hash of ids is an export's `part`.
It keeps no state that matters, but for the first recall of a codebook, which a new primary measures afresh. A fall that spans a takeover shows in the metric, and trains nothing.

## What failed

- The keeper first read no sample at all, since it looked for ids at the top of an export's lines. It logged that at debug level. The test of exports had the same mistake, and so compared two empty lists. Both are mended, and a failed training now warns.
- It first paused for 30 times its work, measuring included. On a busy machine the first recall then took minutes.
- Vectors were first compared by their codes wherever two members are. An overlay's numbers are members too, and may start with a vector's mark. So a merge could throw when a price went from 2.65 to 3.00, under any schema.
  Only the simulator found it, at seed 36, and no release had it. Only a listing's values are compared so now.
- `members` landed meanwhile, and the oracle gave its listings their vectors. The product, which uses the hits' projection, did not.

## An independent test

A model that wrote none of this tested it on real processes with TLS: a cluster of one partition, and a follower of three.
They had 26,000 listings, under puts, patches and deletes, through a first codebook and a second that was asked of the follower.
Some 730 random searches by vector or `id` used filters, scopes, formulas, `spread`, `in`, `distinct`, pins, candidates and facets.
Both clusters gave the same answers, three pages equalled one long one, a scoped key equalled a `scope`, and an `id` outside the scope looked like an absent one.
With `"effort": "all"`, 120 more equalled numpy's order. Exports equalled what was written, also after re-indexing the field to other dimensions and back, and to a keyword.
Some 60 wrong requests and odd values got a refusal or a sound answer. **No answer was wrong.** It found these:

| find | cause | fix |
| --- | --- | --- |
| The Python client threw on a numpy array. The JavaScript one sent a `Float32Array` as an object, which was refused, or stored so outside the schema. | Their JSON | Both send lists. `TutorialIT` sends one from each. |
| WANDS's queries found 0.88 of their ten nearest under e5, while `vector_recall` said 1.0. No `effort` up to 24,000 passed 0.92. | The metric's probes are listings, and a query lies far from all of those. A first ring of 12 groups lacked near cells, and is used up before the next is opened. | See the next section. The manual says what the metric means. |
| A node became ready without having compared a vector. On a small replica's first 1,000 hybrid pages, on a crowded machine, the p99 was 5.9 s. | The rehearsal had no `similar`. | It has. `WarmupSearchesTest` checks that it is sent; the gain was not timed. |
| Codebooks were outside the memory budget. | They belong to a schema, which knows no store. | Each review counts those of the oldest, committed and staged states as tables. Their text stays on the heap. |
| A `q` that is a listing's id, sent with a vector, put that listing after the 100 nearest. | Their cosines outweigh its words. | Not changed. The manual says to leave `similar` out. |

## Recall of real queries

| recall of the ten nearest | first ring of 12 groups, or a quarter | half | all |
| --- | --- | --- | --- |
| WANDS under e5, 2,500 entries (the old default) | 0.884 | | 0.897 |
| The same, 12,000 | 0.910 | | 0.944, and 0.960 with a `limit` of 100 |
| 400,000 titles under MiniLM, 7,600 (the old default) | 0.923 | 0.930 | 0.933 |
| The same, 16,000 | 0.941 | 0.950 | 0.952 |
| 1M titles, 12,000 (the old default) | 0.941 | 0.943 | 0.943 |
| The same, 24,000 | 0.957 | 0.958 | 0.958 |

At 1M, half of the groups cost 40 to 90 µs more than a quarter, and all of them 110 to 150. So a ring now has at least 32 groups, which is all of WANDS's and half of a million's.
The default effort is four entries for each cell, and at least 12,000. That gives 0.944 on WANDS, for 200 µs more, and 0.951 at 1M.

## A cheaper hybrid page

The builds ran in turns in one JVM with a node's options, on a crowded machine, with 1,000 real queries that repeat. Times are CPU, and only those of one row compare.
A profile gave 36% to the scan, and 12% to looking the nearest up by id, four times over. The first three changes left every answer as it was.

| change | catalogue | hybrid page, µs | ten nearest, µs |
| --- | --- | --- | --- |
| The ids of an `also` are found once for all of a search's plans (`FoundIds`) | 400,000 | 1,719 to 1,529 | 637 to 630 |
| Sign codes are copied side by side, and the query's bits repeated, so the compiler counts bits in lanes (`Estimates`). It needs no Vector API, which is slow where a processor lacks the instruction. | 400,000 | 1,529 to 1,316 | 630 to 462 |
| A level's cells are fetched ahead in all segments, and one index hands its nearest on as docs. Not timed apart. | 1M | 1,757 to 1,633 | 831 to 788 |
| All, and the larger ring, at 20,000 entries, which is a recall just over 0.95 | 1M | 2,206 to 1,454 | |
| All, each at its default effort | 1M | 1,863 to 1,360 | 974 to 773 |

In that last run a page of text took 456 µs in 0.5.0, and 226 now. **So a hybrid page has gone from 4.8 to about 3 pages of 0.5.0, and the target of one is missed.**
Scoring the window alone, with `"limit": 0`, took 283 µs, which meets it. The scan reads 0.9 MB of sign codes for a search, and is now mostly waiting for memory. The whole target is less than its 773 µs.
So it needs fewer entries for the same recall, by better cells, and no faster loop will do.

At 1M a vector of 384 dimensions takes 580 bytes of a segment: 745 MB with them, against 165 MB in 0.5.0 without.

## Under updates

From [`VectorLoad`](../experiments/VectorLoad.java), over HTTP on a quiet machine of 32 cores, which three nodes and the driver shared. There were 1M listings with MiniLM's vectors, and 5,320 real queries.
They loaded in 10 s. The codebook had 2,662 cells, trained in 12 s on the first 451,000, and was in force and measured after 120 s. Recall was not measured with it.
The primary took 60,000 updates a second, 7% of them with a new title and vector, and one standby 1,000 filtered pages with a facet. Each run restarted the cluster, and the two kinds took turns. No request failed, and answers were not checked.

| three runs of 12 s each | pages' p50, ms | pages' p99, ms | the standby's cores | the primary's |
| --- | --- | --- | --- | --- |
| Text | 1.4, 1.2, 1.3 | 5.6, 5.3, 7.5 | 1.2, 1.1, 1.5 | 1.8, 1.6, 1.9 |
| Hybrid | 3.5, 3.5, 3.8 | **10.1, 11.6, 11.0** | 2.5, 2.7, 2.8 | 1.6, 1.7, 1.8 |

Those followed 8 s in which the driver was cold too, and the p99 was 230 to 520 ms for text and 280 to 1,750 for hybrid pages. The runs are too short to meet a large merge.

## Relevance on WANDS

From [`wands_vectors.py`](../experiments/wands_vectors.py), through a cluster and the Python client, with codebooks that it trained by itself. Each of the 42,994 products had its title, class and category embedded.
Points were chosen on 160 queries, and nDCG@10 is of the other 160. Unjudged hits count as irrelevant. **The `shopper` preset alone scores 0.753.**

| nDCG@10 | e5-small-v2 | all-MiniLM-L6-v2 |
| --- | --- | --- |
| Words and vectors, with the chosen points | **0.781** at 1,000 | 0.760 at 400 |
| Its gain, and a 95% bootstrap interval | +0.028 (0.009 to 0.049) | +0.007 (-0.018 to 0.031) |
| The same with `"effort": "all"` | 0.780 | 0.759 |
| With a `limit` of 20 | 0.781 | 0.759 |
| With a `limit` of 0 | 0.766 | 0.752 |
| At 50, 100, 200, 400 and 1,000 points | 0.765, 0.769, 0.776, 0.785, 0.781 | 0.772, 0.776, 0.767, 0.760, 0.735 |
| Vectors alone | 0.713 | 0.675 |
| Vectors alone, before the ring and the effort grew | 0.691 | 0.662 |

So only e5 clearly gains, as in the spike. MiniLM's best was not the one that the other half chose, and at the default of 1,000 points it loses. The better recall did nothing for hybrid pages.

## What is left

- The comparison with OpenSearch, and the run under updates with 4M listings, for long enough to meet large merges.
- With partitions, the nearest go back to ids and are looked up once more. No partitioned search was timed.
- Codebooks as files, which would lift their limit of 3 MB, and a change of codebook that rewrites only the cells.
- `vector_recall` should probe with real queries' vectors.
- The Kafka sink passes vectors on as any JSON, and no test has sent it one. No real node was killed during a change of codebook, though the simulator does that.

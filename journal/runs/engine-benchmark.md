# The search engine beside Lucene

`bin/tessera-bench search` times the engine alone, on one thread, beside tuned Lucene 10 on the same listings in the same
segments. It fails if any two answers differ by a byte, so both sides use [analysis 1](../manual-0.5.0/text.md#analysis-1). [Benchmarks](../manual-0.5.0/benchmarks.md) has whole nodes, through HTTP.

    bin/tessera-bench search --dir /dev/shm/search --searches 60000
    bin/tessera-bench search --dir /dev/shm/search --searches 40000 --listings 40000000

| | target | measured, mean / p99 | |
| --- | --- | --- | --- |
| Speed against tuned Lucene, 40M listings | 4 times | 4.5 / 6.2 times | met |
| Speed against tuned Lucene, 4M listings | 4 times | 2.7 / 2.5 times | **missed** |
| Time of a search, 40M against 4M | 4 times or less | 2.2 times (Lucene: 3.5) | met |
| Vectors of 256 and 128 bits | the same answers, little slower | the same answers, no slower beyond the noise | met |

At 4M, a third of the time goes on looking up terms and planning, and a third on intersecting and filtering. Facets are furthest from the
target. [The journal](../search-profile.md) has the profile.

## Method

- **The index is aged.** It has 24 segments, each 0.7 of the one before. A tenth of the listings are deleted, 30% have a
  patched price and 25% a patched stock. The snapshot is a commit or two behind the newest. Nothing is written during a run.
- **The searches** are the reference mix without its gets. As many again warm up first. Neither engine caches answers. Tessera keeps where recent terms are,
  what long lists have in common and exact facet counts; `TESSERA_JAVA_OPTS=-Dtessera.searchCaches=false` turns those off.
- **The time** runs from a parsed request to the JSON of its hits, total and facets. The engines take turns in one process,
  2,000 searches at a time, so a busy machine slows both.
- **Lucene has help that no index under writes could have.** It has flat arrays of ranks, facet ordinals, prices and times,
  made once for the whole index, and one bit set of the listings that are live and in stock. Its prices are never patched, and its
  hits are stored as finished JSON, with no checksum. It is sorted by rank, and a plan like Tessera's reads its postings directly.
- **Memory.** The files are kept for the next run. At 40M they take 20 GB for Tessera and 10 GB for Lucene, which stores only the four fields of a
  hit. Tessera also loads about 40% of its files into the process. The first run builds them, which took about ten minutes for each engine.

| machine | | commit |
| --- | --- | --- |
| A | AMD EPYC (Zen 5, AVX-512), 32 virtual cores. The benchmark had two cores to itself, or shared them at 40M beside Lucene. Other work kept the rest busy, at a load of 20 to 60. | `bf9fe14` |
| B | AMD EPYC (Zen 3, AVX2), 32 virtual cores, otherwise idle | `c289c86` |

Both ran Java 25, with transparent huge pages on request. The listings are synthetic. Tessera's segments were written by a slightly earlier
commit, and lack only some lists that prefix searches use.

## The reference mix

The table above has the medians of these. Every run, as mean / p99 µs over all searches:

| listings | machine | Tessera | tuned Lucene | ratio |
| --- | --- | --- | --- | --- |
| 4M | A | 60.8 / 328 | 147.3 / 806 | 2.4 / 2.5 |
| 4M | A | 50.6 / 305 | 140.5 / 770 | 2.8 / 2.5 |
| 4M | A | 53.0 / 304 | 136.1 / 745 | 2.6 / 2.5 |
| 4M | A | 51.2 / 307 | 145.9 / 796 | 2.8 / 2.6 |
| 4M | B | 59.8 / 361 | 169.0 / 984 | 2.8 / 2.7 |
| 4M | B | 58.0 / 357 | 153.8 / 906 | 2.7 / 2.5 |
| 4M | B | 59.1 / 362 | 162.1 / 949 | 2.7 / 2.6 |
| 40M | A | 99.0 / 584 | 449.3 / 3,602 | 4.5 / 6.2 |
| 40M | A | 109.9 / 629 | 500.1 / 3,916 | 4.5 / 6.2 |
| 40M | A | 114.1 / 689 | 518.9 / 4,159 | 4.5 / 6.0 |

The first row and machine B's have 40,000 searches, not 60,000. By class, in a middle run on machine A:

| class | Tessera, 4M | Lucene, 4M | ratio | Tessera, 40M | Lucene, 40M | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| keywords | 39 / 155 | 118 / 548 | 3.0 / 3.5 | 84 / 470 | 372 / 2,322 | 4.4 / 4.9 |
| filtered | 55 / 328 | 137 / 674 | 2.5 / 2.1 | 128 / 815 | 480 / 3,336 | 3.7 / 4.1 |
| sorted | 57 / 287 | 169 / 961 | 2.9 / 3.3 | 125 / 1,044 | 681 / 5,452 | 5.4 / 5.2 |
| faceted | 87 / 426 | 141 / 626 | 1.6 / 1.5 | 155 / 768 | 399 / 2,525 | 2.6 / 3.3 |
| browse | 91 / 175 | 189 / 2,226 | 2.1 / 12.7 | 123 / 269 | 1,350 / 22,381 | 11.0 / 83.3 |

## Growth

With `--alone --searches 40000` on machine A, the sizes taking turns:

| listings | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| 4M | 54.7 / 303 | 47.4 / 288 | 45.7 / 282 |
| 40M | 99.5 / 591 | 104.3 / 620 | 102.2 / 607 |

## One segment

With `--segments 1` at 4M, on machine A's shared cores. Each of 23 further segments adds about 1.3 µs to Tessera's mean, and 3.5 to Lucene's.

| Tessera | tuned Lucene | ratio |
| --- | --- | --- |
| 20.0 / 148 | 58.8 / 503 | 2.9 / 3.4 |
| 23.0 / 169 | 66.3 / 564 | 2.9 / 3.3 |
| 21.1 / 157 | 63.3 / 532 | 3.0 / 3.4 |

## Narrower vectors

With `--alone --searches 40000` at 4M, and these in `TESSERA_JAVA_OPTS`:

| vectors | options | machine A | machine B |
| --- | --- | --- | --- |
| 512 bits | none | 53.1 / 329; 44.0 / 266 | |
| 256 bits | `-XX:UseAVX=2` | 48.7 / 298; 46.8 / 287 | 64.2 / 388; 64.8 / 404; 56.3 / 343. Unforced: 58.4 / 360; 61.9 / 374; 53.9 / 331 |
| 128 bits | `-XX:UseAVX=2 -XX:MaxVectorSize=16` | 47.1 / 288; 48.8 / 296 | 60.7 / 372; 59.3 / 360; 60.0 / 369 |
| x86 without AVX | `-XX:UseAVX=0` | 121.7 / 1,195; 115.4 / 1,134 | |

Without AVX, Java does the vector compares in software. No Arm processor was measured. The build runs the tests tagged
`vectors`, which compare random searches with the oracle, again at 256 and at 128 bits.

## Requests outside the mix

With `--features` on machine A, as mean / p99 µs, one run. Each kind is drawn anew every time, and is warmed up for half a second and
then timed for half a second, so the slowest have few samples. These answers are not compared with Lucene's. "A word" is the first
of a random title. [Matching](../manual-0.5.0/matching.md) has prefixes, typos and sidebars.

| request | 4M | 40M |
| --- | --- | --- |
| get | 4 / 8 | 4 / 8 |
| no words, no filter | 9 / 14 | 8 / 11 |
| a word | 35 / 72 | 48 / 91 |
| a word that no listing has | 3 / 6 | 3 / 7 |
| ten words of a title | 40 / 93 | 56 / 134 |
| 1 of the commonest words | 25 / 54 | 17 / 36 |
| 4 of the commonest words | 69 / 114 | 68 / 120 |
| 6 of the commonest words | 195 / 243 | 2,483 / 3,310 |
| a seller | 43 / 89 | 38 / 80 |
| a seller, by price | 49 / 97 | 64 / 157 |
| 10 categories | 250 / 426 | 241 / 422 |
| 10 categories, by price | 586 / 3,273 | 846 / 5,591 |
| a word, 10 categories | 221 / 1,282 | 792 / 8,086 |
| 100 sellers | 403 / 806 | 646 / 1,073 |
| 5,000 sellers | 400 / 707 | 489 / 663 |
| a word, 5,000 sellers | 352 / 739 | 744 / 1,262 |
| 100 ids | 228 / 305 | 266 / 371 |
| a word, exclude a condition | 43 / 81 | 58 / 121 |
| a word, exclude 100 sellers | 119 / 266 | 118 / 187 |
| a word, exclude 5,000 sellers | 427 / 796 | 399 / 501 |
| one price | 458 / 643 | 48,061 / 87,753 (1) |
| price >= 5,000 | 174 / 297 | 112 / 204 |
| one stock | 698 / 1,146 | 20,802 / 45,351 (1) |
| one time | 221 / 350 | 232 / 317 |
| price >= 200, by price | 908 / 1,074 | 29,556 / 30,376 |
| a word, price >= 200, by price | 254 / 1,979 | 3,043 / 27,263 |
| all, price:asc | 175 / 209 | 1,891 / 4,936 |
| a word, price:asc | 59 / 175 | 288 / 3,531 |
| all, price:desc | 10 / 14 | 10 / 15 |
| a word, price:desc | 49 / 112 | 87 / 171 |
| all, stock:asc | 33 / 57 | 37 / 73 |
| a word, stock:asc | 57 / 108 | 87 / 199 |
| all, stock:desc | 695 / 762 | 657 / 1,064 |
| a word, stock:desc | 732 / 5,538 | 1,929 / 8,368 |
| all, created:asc | 11 / 14 | 10 / 15 |
| a word, created:asc | 56 / 118 | 73 / 135 |
| all, created:desc | 10 / 14 | 11 / 18 |
| a word, created:desc | 51 / 110 | 85 / 179 |
| all, popularity:asc | 32 / 56 | 28 / 51 |
| a word, popularity:asc | 63 / 151 | 100 / 185 |
| all, popularity:desc | 9 / 11 | 8 / 12 |
| a word, popularity:desc | 27 / 51 | 40 / 71 |
| a word, 1,000 hits | 419 / 836 | 688 / 1,163 |
| after 1,000 hits, best_match | 21 / 35 | 19 / 26 |
| after 100,000 hits, best_match | 23 / 40 | 21 / 35 |
| after 1,000 hits, price:asc | 157 / 220 | 1,614 / 4,119 |
| after 100,000 hits, price:asc | 653 / 757 | 2,297 / 4,223 |
| after 1,000 hits, created:desc | 31 / 54 | 31 / 58 |
| after 100,000 hits, created:desc | 111 / 146 | 140 / 243 |
| a word, count all | 525 / 7,627 | 4,945 / 56,459 |
| 4 of the commonest words, count all | 1,748 / 2,063 | 17,170 / 17,531 |
| in stock, count all | 17,954 / 24,773 | 155,714 / 156,107 |
| facet all by condition | 18,644 / 20,316 | 191,256 / 206,569 |
| facet all by brand | 27,456 / 30,589 | 219,436 / 262,537 |
| a word, facet all by brand | 2,342 / 31,834 | 22,722 / 244,187 |
| export 100,000 of all | 79,406 / 80,675 | 76,026 / 77,791 |
| export 100,000, two fields | 28,155 / 29,573 | 28,547 / 29,295 |
| export 100,000, part of 8 | 121,733 / 122,618 | 130,499 / 131,203 |
| export a seller | 11,594 / 116,916 | 16,643 / 170,787 |

(1) Searches build the index of a field's patches a piece at a time, and at 40M that outlasts the warm-up. After 300 such searches,
one price takes 1.8 ms and one stock 2 to 3 ms.

The weak case is a sort by price that starts in the middle of the prices, through a filter or a deep cursor. It reads every listing
that a patch could have moved there, and so grows with the catalogue.

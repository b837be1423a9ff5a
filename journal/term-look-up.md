# Finding a search's terms

## The problem

A look-up is five dependent misses (bucket, fingerprints, place, block start, block) and the decoding of half a front-coded block.
With 3.4 words in 26 segments, that and planning were a quarter of all plain searches' time, and about half of a keyword search's.
Most of it was for segments that had no match.

## Options

| option | outcome |
| --- | --- |
| **Look up only the two rarest terms, and intersect them, before anything else** | Kept. Mean 89 to 75 µs, median 60 to 47. A keyword search makes 5.7 plans. |
| **One row for each recent term, with its lists in the twelve largest segments** | Kept. Mean 54 to 45 µs, median 36 to 26. |
| A small table of how common terms are, to choose the two | Built, and then replaced: the rows say the same. |
| A cache for each segment | A line for each term and segment, where a row is two for each term. Not built. |
| A table of all terms, derived for each segment | By arithmetic 32 bytes a listing at 4M, and 10 ms to build each second. Not built. |
| A new format: one line for a bucket, pointing at an entry with its whole key | Two misses in place of five, with no cache. But about 5 bytes a term, and a fresh segment has over 20 terms a listing, all shipped. Not built. |
| Trust a 64-bit hash in place of the key | Sellers write the words, and a collision is a wrong answer. Refused. |

Times are of keyword searches of `market` at 4M, with builds taking turns in one JVM on an overloaded machine. Only a pair compares.

An earlier attempt to [intersect before planning](search-profile.md) gained nothing. It still looked up every term first, and the
look-ups are the cost, not the plans.

## Why a cache works when searches do not repeat

Words do. In `market`, the two rarest words of a search had been seen in the last 50,000 searches 63% of the time, in the last 300,000
83%, and in the last 1,400,000 93%. The rest are mostly absent from a segment, which takes two misses to learn.

A row is 128 bytes: a key of up to 24 bytes, and a location for each of twelve columns. Readers take no lock, and check a version. When
a merge retires a segment, its column passes to another, and nothing is cleared: a row says in which generation it was written. Segments
under 8,192 listings last a second or so, and have no column.

With `-Dtessera.searchCaches=false`, plain searches take 67 µs in place of 51 on `market`, and 44 in place of 39 on `reference`. That also
turns off the [match cache](common-words.md), and leaves a search to try its first two words as typed.

## What is left

The look-ups that the rows do not answer are 17% of a keyword search. A search allocates about 22 KB, none of it more than 7% in one place.

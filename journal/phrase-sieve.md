# Ruling out a phrase from a listing's bytes

## The problem

A phrase of common words was the slowest request: `"the and"` took [4 s at 1M listings](text-at-search-time.md#every-kind-of-read) and [13 s at 4M](pages-at-size.md#phrases). Every listing that has both words is read.
By the profile, 42% of the time went to the `PhraseOutline` and the tests before it, 18% to unpacking, 7% to making strings, 10% to the table of verdicts and 8% to fetching.

## What was built

`PhraseSieve` scans the unpacked JSON of the condition's fields a vector at a time, before any string is made. It keeps one bit for each byte, and moves those bits over any marks to the next letter with one addition.
So it finds the phrase's letters however they are spaced or hyphenated, with no branch for each word of the text. `StoredText` now unpacks all the fields into one buffer, so a listing that passes is not unpacked twice.

It only rules out, and only what the outline would:

- A listing with a byte outside ASCII, a backslash, a `<`, or an `&` before anything but a space passes. So the rest are texts that the outline takes as they are.
- The outline needs a spelling of each word right after one of the word before, among the letters and digits. The sieve accepts every such run, and more: it ignores where words start and end, and mixes their endings.
- JSON's quotes and commas are marks, so joining values or fields only lets more pass.
- A phrase that has no outline, has an umlaut, or may be guessed at (a write's `exclude`) has no sieve.

`PhraseOutlineTest` compares it with the full tokens on random texts with entities, tags, accents and wide letters, at any place in a vector. It passed 300,000 of them with vectors of 64 bytes, and 100,000 each with 32 and 16.
It failed for each of six faults that we put in: no carry between vectors, no optional endings, a zero that counts, and no test for `<`, for `&` or for other scripts.

## What it gains

[`Phrases`](../experiments/in-step/Phrases.java) ran on one segment of a real shop's store, with 896,000 live listings, under the `shopper` preset with a facet. Old and new ran in turns, three times each, on a crowded EPYC guest with AVX-512.
Times are thread CPU for a new phrase, in the third round of each run. The hashes of all answers were the same.

| ms | before | after | times as fast, by the medians |
| --- | --- | --- | --- |
| `"the and"` | 2,346; 2,850; 3,073 | 1,011; 1,048; 1,053 | 2.7 |
| The same, as a JVM's first search | 3,180; 3,874; 3,912 | 1,856; 1,976; 2,029 | 2.0 |
| `"table wood"` | 248; 254; 254 | 134; 149; 150 | 1.7 |
| A description's `phrase`, "with for" | 1,339; 1,402; 1,441 | 752; 795; 903 | 1.8 |
| `"for the"` | 84; 85; 94 | 48; 56; 73 | 1.5 |
| `"black women"` | 30; 35; 39 | 27; 29; 37 | Within the noise |
| `steel -"stainless steel"` | 21; 21; 22 | 23; 23; 24 | 0.9 |

The last row is the cost: a listing that has the phrase is scanned twice. A repeated `"the and"` takes 110 to 180 ms either way, since verdicts were already remembered.

## The floor, and what is left

**The aim was many times, and it is missed.** The time still grows with the catalogue, so `"the and"` should take about 5 s at 4M. We did not run that.
Over all six searches, unpacking is now 28% of the time, fetching and checksums 18%, the sieve 16% and the table of verdicts 15%. So while each candidate is fetched and unpacked as it is today, the floor is about half of what is left.

| option, none of them built | verdict |
| --- | --- |
| Unpack two listings at once | Each look-up of the Huffman code waits for the one before, so it might halve that 28%. |
| Seek the phrase's bits in the packed text | A mark may stand between any two letters, and a tag or an accent must be noticed, so it would have to decode anyway. |
| The column of headline tokens | It cannot rule out a description, which is where the time goes. |
| A bitmap of verdicts for each segment | It would save most of that 15%, and most of a repeated search. It needs a budget of its own. |
| A filter of each listing's neighbours | Still the only way to read fewer listings. It changes the segment. |

These listings are nearly all plain ASCII. A catalogue whose descriptions have HTML, line breaks or accents gains little or nothing.

## Wrong guesses

- [An earlier entry](pages-at-size.md#phrases) put the most that a quicker scan could gain at two times. That holds for product words, but "the" gave the outline far more places to try.

# Equal spellings of numbers did not combine

One case is left as it is, and is in the manual: zeros before a single digit count, so `7` does not find "007".

**Found by** the tester of answers and the tester who played a new user, both models.

**How it showed.** `2,50 m` missed "2,5 Meter", `8x10in` "8x10 inch", `1250` "1 250", and `55in 4k tv` "55 inch 4K TV". `pipe 2"` found `10" x 1/2"`.

**Cause.** Six patterns each rewrote what was typed, and none saw another's result. The one for sizes knew no fractions, and took the 1 of 1/2 for a side. Any `in` before a digit was taken for that of "2 in 1".

**Fix.** `Quantities` reads a number or a size once, with a small grammar, and gives its plain spellings. Units are named on those. Every number starts a reading, so a neighbour cannot swallow it. Joins also run on spelt-out umlauts.
Queries are read so under analysis 2 as well. Listings are read so from analysis 3 on, where a fraction also stays whole inside a size.

**Tests.** `EqualSpellingsTest` draws 20,000 pairs from the manual's rows: up to three things, in any order, each with several differences. Rows of `spellings.txt` and `spellings-3.txt` have the finds.
The property found three faults in the fix itself: ` × ` folds to an x between double spaces, `1250×.177` had a bare point, and `55 in 1 250 g` was still taken for "in 1".

**Cost.** Any number of up to three digits before one of three is also indexed joined, so "iPhone 13 128" has `13128`. The effect on ordinary listings was not measured. The worst megabyte tried, `1 000 x ` repeated, took 13 s on a very busy machine; the work for each number is bounded.

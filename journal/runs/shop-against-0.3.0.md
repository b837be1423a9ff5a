# A shop's traffic on whole replicas, against 0.3.0

[Near matches](../near-matches.md), [scoring](../scoring-speed.md) and [young segments](../young-segments.md) were each timed in the engine, on a crowded machine. This is what they give together, through HTTP and under writes.

`b0245f45` and `a7cf0932` took turns on a 32-core EPYC virtual machine that ran nothing else. The driver is not the project's own. Its text and queries come from WANDS (Wayfair, MIT) and ESCI (Amazon, Apache-2.0).
It had 4M listings, 60,000 updates a second, a replica of 4 cores, 90 s of warm-up and 60 s for each rate. An open loop stops once it cannot hold. None of 34,351 checked answers was wrong; that driver compares with the same build's primary, and has no oracle for order.

| seed | build | flat out, a core | µs a search | at 70% of that |
| --- | --- | --- | --- | --- |
| 11 | 0.3.0 | 780 | 1,267 | Stopped after 3 s, with 353 errors |
| 11 | new | 1,122 | 875 | Stopped after 3 s, with 1,159 errors |
| 12 | 0.3.0 | 766 | 1,287 | Stopped after 20 s, at a p99 of 46 ms |
| 12 | new | 1,142 | 862 | Held, at a p99 of 15 ms, with 140 errors |
| 13 | 0.3.0 | 703 | 1,405 | Stopped after 4 s, with 213 errors |
| 13 | new | 1,084 | 906 | Stopped after 9 s, with 404 errors |

The medians' ratio is 1.46. The first error of each run that had any was a 429.

- **The held rate fails by shedding.** In the four shortest runs the replica used 3.6 or 3.7 cores at 70% of its mean capacity, against 3.0 in the other two. Those four also ended with the most on their disks. So we suspect a large merge, but did not profile it.
- **The worst time until searchable grew**, from 200 to 256 ms to 258, 491 and 515 ms. Large merges now give way to reads and are warmed before their swap, which may be why.

## Again, at aec9e46b

This is after the changes of `results-page-cost.md`, `one-partitions-searches.md` and `the-first-warming.md`, with less inlining, and with the new kinds of search. The method is the same, with seed 73.
The runs measure those changes only together.

| in order | waited for the host, s | flat out, for each core | at 70% of that | worst time to searchable, ms | first load, s |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 0.5 | 744 | missed after 7 s | 259 | 51 |
| new | 0.7 | 1,306 | held, p99 14.5 ms | 358 | 44 |
| 0.3.0 | 0.4 | 784 | missed after 31 s | 85 | 40 |
| new | 0.4 | 1,292 | held, p99 19.2 ms, 309 refused | 116 | 35 |
| 0.3.0 | 0.3 | 788 | missed after 33 s | 157 | 38 |
| new | 121 | 1,023 | missed after 9 s | 404 | 53 |

The medians differ by 1.65 times, against a target of 3. None of 39,399 checked answers was wrong.

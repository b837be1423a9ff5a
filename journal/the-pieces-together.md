# What the executor's pieces came to

[The design](page-executor.md) replaced the executor stage by stage, and estimated 2.1 times on `shop` and 2.7 on `bazaar` for a replica. The aim was 2.5. **It is missed: `shop` gained about 1.1 times, and `bazaar` 2.0.**

## Beside 0.5.0

`ddf90802` and `dca4f857` ran by turns on a machine of 32 EPYC cores that ran nothing else of ours. A replica had four cores, and 4M listings under 60,000 updates a second. The seeds were new.

With the real shop's traffic, after 75 s of warming, flat out for 60 s, and then at 70% of that. A step stops once it cannot hold.

| turn | 0.5.0: a second for each core | p99 at 70%; refused | now | p99 at 70%; refused |
| --- | --- | --- | --- | --- |
| 1 | 1,362 | Shed after 13 s; 1,008 | 1,369† | 399 ms after 5 s; 0 |
| 2 | 1,047† | Shed after 11 s; 381 | 1,368† | 11.7 ms; 0 |
| 3 | 1,378 | 17.5 ms; 105 | 1,561 | 9.6 ms; 0 |

† The host made the cores wait, for 294, 101 and 25 s in the order of the runs. In the others that was under 1 s.

The medians are level. The calm turn gives 1.13 times, and single runs of two earlier commits gave 1,615 and 1,530 against 1,350. No checked answer was wrong, of 19,583 of ours.
We did not check that each step met a large merge. This machine is twice as fast as the one that gave 0.5.0 its 669.

With `bazaar`, after 20 s of ageing and 50 s of warming, flat out for 60 s. The step at 70% was not run, and the gain includes [the cheaper page](cheaper-pages.md) and repeated queries.

| three turns | 0.5.0 | now |
| --- | --- | --- |
| Searches a second for each core | 162, 212, 228 | 428, 422, 455 |
| Time to acknowledge, p99 in ms | 161, 101, 90 | 111, 108, 93 |
| The replica's index memory, MiB | 7,040, 5,340, 5,160 | 5,970, 6,530, 6,300 |

None of our 2,835 checked answers was wrong. The driver counted one as wrong in each run of 0.5.0, and its reason was cut from the output. Its oracle has the new page's rules, which may be why.

## Why the estimates were wrong

| piece | the design's aim on `shop`, µs saved | what the whole page gained, in step |
| --- | --- | --- |
| [Matching and look-ups](matching-speed.md) | 360 | 1.06, and only with repeats |
| [The window, scores and facets](window-and-scores.md) | 250 | About 1.01, besides the column of tokens, which was never timed alone |
| [Text, parsing and hits](text-at-search-time.md) | 60 | 1.02 |

The aims were set between the profile and a floor, with no spike behind them. The one spike that there was had replaced *everything at once*, for first pages only, and gave 1.6 in the engine.
We kept the plans, clauses and levels so that every kind of search worked from the first day. The profile is now flat: with every query repeated, no part of matching is over 30 µs, and they add up to 237 of 605.
So our reading is that the cost lies in the general structure, which opens lists and makes plans for each of some twenty segments, and that no piece behind those interfaces can remove it. That is not proved.

The next try should start from that spike's shape: one loop over all segments, on flat arrays, with nothing built for each segment. It should be timed on a replica before it learns the other kinds of search. Its own authors reached 2.0 at best, with a cheaper page and two caches.

## Writes

The [top rate](replica-tail.md#what-segment-6-costs-the-writes) is about 10% lower, with segment 6 and the feed of changes together. The feed was not timed apart.

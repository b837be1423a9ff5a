# Asking each partition for less

## The problem

Wrong first guesses, later waves and over-asking were put at over a quarter of an ask, from a run with every decision and threshold given free.
**What could be had of that is about 4%, and a quarter of the second waves.**

## How it was measured

[`GatherPlayer`](../experiments/in-step/GatherPlayer.java) has one thread gather a real shop's searches from 8 partitions of 500,000 listings, with no network and no writes. The builds ran in step, once each, over 10,000 searches after 10,000 or 20,000 others. No answer differed.

A search took about 2,700 µs there, against 530 in one index of 4M. Of that, the partitions' facets, their encoding and their merge are a fifth, and the listings that are sent 7%. Later waves are 5%, and nearly all come from a wrong assumption.

## Assuming what was last settled

A partition [assumes the answers of the `Census`](search-across-partitions.md) from its own listings. With 12 exact matches in all, most partitions see one or none, look for typos, give up words, and are asked again. They did so for every search of that text.

Such a partition is told the truth in its second ask. `RecentDecisions` keeps that, one bit and a hash for each question, in 1 MiB. It still counts and reports, so a stale or false entry costs a round and changes no answer.

| | first wave, µs | later waves | searches with a later wave | later asks |
| --- | --- | --- | --- | --- |
| Before | 2,276 | 125 | 13.3% | 0.59 |
| Now | 2,234 | 97 | 9.8% | 0.44 |
| Now, when every text has been seen | | 0 | 0.3% | 0.01 |

That is 1.03 times in all, with about half the texts new. A node that has run longer, or that [gets its own texts](routing-by-text.md), gains more.

Keeping the answers at the gatherer was the first idea. But a gatherer sees only its own share of a row's searches, and would have to send hints with every ask. A partition sees them all, and stores only what it got wrong.

## Narrower margins

A partition is asked for its mean share and 3.3 deviations. Each row is on top of the one before.

| | speed | searches with a later wave | KB replied |
| --- | --- | --- | --- |
| 3.3 deviations | 1.00 | 9.9% | 39.4 |
| 2.5 | 1.02 | 12.2% | 35.4 |
| Listings for 1.25 pages, not 2 | 1.03 | 12.9% | 32.8 |
| 1.8 deviations | 1.05 | 24.6% | 30.9 |

A later ask also costs some 60 µs on a real network, and a round trip, and more partitions need more of them. So the deviations stay.
The listings were cut, but not under `distinct`, which had four fifths of the further fetches. That is 1%, and 3% with highlights.

## What is left

Most of an ask in so small a partition is what every search costs once: parsing, guesses at the words, look-ups and plans. No margin touches that. Fewer and larger partitions do.
The sample read its prices one doc at a time. Overlapping those cache misses, and those of its values, gained 1.07 times on pages with no words, and nothing that shows in the mix.
Leaving the ids out of the facets' sample would save about 4%, but ties in rank at the cut would then take a round. It was not tried.

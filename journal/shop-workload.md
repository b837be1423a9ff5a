# A shop's pages in the benchmark, and how they are checked

## The problem

The benchmark's headline was for plain searches. A shop asks for most of the words, typos, relevance and facets, which costs about five times as much.
Speed work on such pages needs a check of their order and facets, and there was none at scale.

`market` is checked by an oracle of one listing in 70, for searches that can match no other. That fails here. How many words are given up, whether typos
apply, which listings are in the scored window and which thousand are faceted all depend on every listing.

## Options

Only the last was built. The others' costs are estimates.

| option | why not |
| --- | --- |
| Give the watched listings words of their own | It checks only rare words, never gives one up, and cannot use a user's text. |
| Fetch the hits at their snapshot, and check their order | It cannot see a listing that was passed over, or a wrong facet. |
| Export the matches from the server, and order and count those | The product would choose the matches, which is the code most likely to be changed. |
| Make a small oracle for each answer, of the listings with its words | A one-letter prefix needs most of the catalogue, at some 50 µs a listing. |
| **Replay every write into one oracle afterwards** | It takes minutes and much memory, but every answer is checked in full. |

Updates are pure functions of their numbers, so during the run the driver keeps only each batch's range and seq. The oracle drops old versions after
each million writes, once the answers up to there are judged.

## What it took

All times are from 4 cores of a crowded machine, with the titles and queries of WANDS (Wayfair, MIT).

- At first an answer cost the oracle about 0.4 CPU-seconds at only 100,000 listings.
- I guessed that `most` was the cause, since it looked at every listing with any of the words, and pins looked at all. Both now narrow by bitmaps of the
  listings that ever had a term. The cost hardly moved: 0.35 s.
- A profile then put 69% of the searches' time in trying every word as a typo. Words with digits, which are most of a large vocabulary, are now kept apart,
  and lengths are compared first. A match's nearness is also worked out once for each set of terms. These were not timed apart.
- With those, 4M `short` listings under 60,000 updates a second took 13 s for each million puts, about 1 CPU-second for each answer, and 8 GB of heap.
  None of 500 answers was wrong.

Narrowing still only says where to look. Whether a listing matches is decided from the listing alone.

## Comparing with 0.3.0

0.3.0 joins and splits words only when nothing matches exactly. Excusing every search that has such a word would leave 15% of real text unchecked:
152 of 991 answers differed. So the oracle has that rule too, for clusters with an earlier analysis, and all 152 were right by it.

It takes this release's list of joins and splits, which is a little longer than 0.3.0's (`popup`, `ps5controller`), and this release's highlights.
So a rare answer of 0.3.0 may be called wrong when it differs only by those. It errs on that side.

The benchmark could not write to 0.3.0 at all, since it had begun to send `?id=`. A lone delete now goes as a batch, which both releases take.

## The preset

`"preset": "shopper"` is spelt out before anything else reads the request, so a cursor serves either spelling. The benchmark spells the members out, so that 0.3.0 takes its searches.
`tessera search` uses the preset for its table, which people read, but not with `--json`, on whose matches programs rely.

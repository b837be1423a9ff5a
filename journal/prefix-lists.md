# Matching the start of a word, with no cap

## The problem

Search as you type sends a search for every key, and the first keys are the worst. In the reference catalogue one letter starts about
90,000 words, two letters 18,000 and three 1,200, and each of 24 segments has its own dictionary. The usual way out is to take the
first 50 or so expansions. Which those are depends on what a segment holds, so an answer would change with a merge. We could not cap.

## Options

| option | outcome |
| --- | --- |
| Cap the expansions | Refused, as above. |
| Index every start as a term, as OpenSearch's `index_prefixes` does | Reasoned: it about triples the postings, in every flush. We gave it to OpenSearch for the [comparison](manual-0.5.0/matching.md#speed). |
| Walk the dictionary, and unite the lists | **Built**, and still what every other case falls back on. |
| Have the writer unite the lists of a start that 2,048 words share, in segments of 16,384 listings or more | **Built** (`ea385e7`). Mostly bitmaps, for one and two letters. |
| Walk only when a position needs it | **Built.** |
| Whole lists from 256 words on | Reasoned: a third copy of most postings, about 45 bytes a listing. |
| Lists from 256 words on, for just the first 1/32 of the positions | Built (`d97ef12`), for format 4. 11 MB at 4M listings, or 0.5%. |

| µs a search, mean / p99 | one letter | two | three | last of 1 to 3 words, cut anywhere |
| --- | --- | --- | --- | --- |
| Whole lists, and a walk in every other case (`a64ff2f`) | 2,682 / 4,067 | 676 / 1,129 | 1,498 / 2,957 | 699 / 2,903 |
| A quicker walk, put off until needed (`54709b5`) | 30 / 66 | 125 / 325 | 953 / 1,658 | 421 / 2,260 |
| And lists for the top (`d97ef12`) | 31 / 78 | 109 / 295 | 142 / 244 | 356 / 2,267 |

One thread's CPU time over 3,000 of `Typist`'s searches, in the index of `tessera-bench search` (4M listings, 24 segments). One run
each, on a busy machine where like runs differed by up to 40%. The answers' hashes were the same in every row.

## What we had wrong

- **The cost was in the small segments.** With whole lists built we took one letter to be solved, and it was the slowest of all: 2.7 ms,
  spent walking the eleven segments too small to have lists. Together they hold 1% of the listings. A page of 20 ends so near the top of
  rank order that their best listing seldom has a turn, and the count is settled by the largest segment. So the cure was to not look.
- **One eager reader undid that.** The survey, which reads a leading share of every segment for the count, kept one letter at 217 µs
  until it passed over those that had not walked yet.
- **A search rarely needs a whole list.** Positions are in rank order, and three letters match about 3% of the listings, so the first
  1/32 has the page and the 1,000 to count. Past it the walk takes over, so the list is a shortcut and not a limit. It also gives the
  planner a size, for which it used to walk.
- The bound on candidates below which a plan does without that size hardly matters: 2,048, 16,384 and 200,000 gave 444, 411 and 419 µs.

That left a short start after other words. Their candidates lie all over a segment, so the walk was needed, and was 45% of the time.

## Merged lists on the replica

On `market` a start of two letters after one word took 2.7 ms, and one of three 1.5 ms. The lists for the top do not help there.

| option | outcome |
| --- | --- |
| Ship no start lists, and let each node derive them all | Reasoned. One letter can start 600,000 words at 4M, so the first search for it after each large merge would walk for 10 ms, and ten times that at 40M. |
| Ship whole lists for more starts | Reasoned, as above: a further copy of most postings for each length of start. |
| A forward index, with each listing's words in order | Reasoned: 40 to 100 bytes a listing, and a cache miss for each candidate. |
| **Ship whole lists from 2,048 words on, as before, and merge the others' on each node as they are used** | Ships (`PrefixCache`). |

On `market` the whole lists take 16 bytes a listing. Those for the top took 1.7, and format 5 drops them.

A search that had to walk merges the start's lists with a chance of its loss over the cost of merging. That needs no counters, and a
segment that lives for 50 ms gets next to nothing. A merge goes in steps of 131,072 postings, and a last one that writes the list. In a
large segment the few lists that hold most of a start's postings are left as they are. A merged list is a bitmap only from one doc in
ten, where a word's is from one in 32, because with its headline bits a bitmap is the larger until then.

A segment may take 48 bytes a listing, and a small one more, from the node's index memory. Nothing is evicted, since that memory is freed
only with its segment. With typos cached too and bitmaps from one doc in 32, the largest segment's allowance went on 1,014 entries, which
is why both were changed.

Finding where a start's words begin was a bisection with two cache misses a step, in one segment after another: 48 µs a search.
`StartFinder` descends a small tree of key heads in all segments at once, which takes about 8.

| µs, mean / p99, measured as for [typos](typo-look-up.md#results) | before | after |
| --- | --- | --- |
| One letter | 503 / 893 | 104 / 382 |
| Two | 366 / 956 | 129 / 363 |
| Three | 375 / 684 | 188 / 373 |
| The last of 1 to 3 words, cut anywhere | 336 / 2,655 | 99 / 299 |

Those caches were warm. Under 60,000 updates a second, with about 700 such searches a second, walks were 8% of all search CPU and
merging 2%. We then raised the chance of merging about threefold, and did not measure that again.

## The eager reader came back

The new executor again walked every segment for a search of one word: once to see whether it needed a plan, and once for the count. Now the largest
segment counts first, and the others are walked only if the count or the page gets to them. A union also no longer looks for its lists just to load them ahead, and
[its batches are gathered](common-words.md#at-40m-listings). We expected a tenth of typing's time from the first, and got 2 to 3% from it and the second together, and
3.5% from the third. Starts of one or two letters are only a fifteenth of typing, and longer ones reach most segments for their page anyway.

We also tried other chances of merging a start, with three builds taking turns on 150,000 typed searches at 4M. A quarter of the chance cost 10% more, and no merging 45%.
Four and sixteen times the chance gained 4% in one stretch and nothing in the next, so it stays. In the first few thousand typed searches at 40M, merging cost 6 to 13% more than it saved.

## What everyone pays

The lists are the only part of the features that is in the index, so they are all that a user of none of them pays for.
[matching.md](manual-0.5.0/matching.md#what-they-cost-other-requests) has the figures. Our first try, before the lists for the top, ran the two builds
by turns for 60 s at 4M listings and 60,000 updates a second. It gave 50.0k, 48.2k and 49.0k updates per CPU-second against 49.9k, 52.1k
and 52.3k, a loss of 6% at the median and over our bound of 5%. But a profile of one of those primaries had 1.7% of its samples in
`PrefixLists`, and a minute holds only one or two large merges. So we ran both builds at once, for three times as long, and got 1.4%. The
noise is as large as the effect either way. The 5% more bytes are certain.

Flushes are too small to get lists, which keeps them off the path of an acknowledgement.

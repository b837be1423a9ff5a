# Checking answers at 400M listings

**The problem.** The oracle holds the watched listings, 272,806 of 400M, and could check the 0.09% of searches that can match no others. A lost write could also end as `UNCHECKED` with exit code 0:
if two batches are acknowledged with one seq, the count of batches differs from the last seq, and that was taken for another driver's writes.

## Options

| option | verdict |
| --- | --- |
| A full oracle | 3 GB of heap for each million listings, so 1.2 TB. |
| Watch more listings | Ten times as many would check 1% of searches, and make each check ten times dearer. |
| Aim more of the timed searches at watched listings | Those are cheap searches, so the figures would flatter. |
| Compare the rows' answers with each other | Doubles the load, and both rows replay one builder's mistakes. |
| **Untimed searches that the oracle can check** | Built: `--checked-searches`. 50 a second add 0.2% to 25,000. |
| **Make each hit's listing again from its id** | Built: `WriteHistory` and `Inspector`. |

The first four were given up on paper.

An id is an odd multiple of the product's number, so it can be undone, and an update is a pure function of its number. One chain of update numbers for each product, in seq order, therefore gives any listing in any snapshot.
That takes 1.6 GB for the heads, and 1.7 GB for each hour at 60,000 updates a second. A fifth of the updates are puts, so a walk back ends after about five.

It cannot tell that an unwatched listing was left out, or check totals and facets. Only the watched searches do that.

## Costs

These are processor times in one thread on a crowded machine, with 400M listings and 35M updates. A page has 20 hits, a third of them drawn from the updates.

| | µs a page, knowing the writes | not knowing them |
| --- | --- | --- |
| Each listing made without its description | 218 to 273 | 165 to 175 |
| Only the members that are shown, filtered or sorted by | 148 to 197 | 62 to 70 |

So 8,333 searches a second take at most 1.6 cores of the driver that writes, and 0.6 of the others. My guess had been half that: I had not counted the patches' JSON.
The inspectors get a quarter of the cores, and what they pass over is counted.

The oracle's time for one watched search differs far more by class than I had expected:

| class | ms |
| --- | --- |
| `count`, `faceted`, `sorted`, `shop`, `filtered` | 1 to 6 |
| `keywords`, `paged` | 25 |
| `category` | 126 |
| `typing` | 263 |
| Those of `shop` | 112 to 508 |

Equal counts would have checked 14,000 answers in the 90 s that 8 cores are given. Equal time for each class should check about 37,000.

A `shop` search depends on every listing, through typos and the words that it gives up, unless *all* its words are watched ones of under nine letters. The checked searches are like that, and are compared in full, with scores and highlights.

## Gaps

With a builder down, batches for other partitions are still acknowledged, so the acknowledgements as a whole show no gap. Gaps are therefore kept for each partition.

## The driver's own backlog

A rehearsal's driver opened 79,000 connections and ran out of files. It had two faults, as read from the code. It sent every batch again after 2 s, on a new connection, to a primary that was only slow.
And it closed all but 6,000 / servers idle connections, though a round answers hundreds of batches at once. Now a batch is sent again only if its connection fails or another node has become primary, and connections are pooled, with a queue.
It also found the new primary by `/v1/cluster`, which waits for silent nodes. It now asks the primary's group for `/v1/status`.

## At 400M

In the first run on real machines, the driver that wrote inspected 480,461 answers with 6.5M hits, and 6.0M exported listings, and passed over none. The oracle checked 8,566 answers in full, and 94,822 listings were read back. None was wrong.

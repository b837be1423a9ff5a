# Comparing the index with the oracle

## The problem

The executor and the patches were both about to be rebuilt, and the tests that were to judge them would not have survived it. They
built segments and applied patches by hand, so they held a second copy of the write path and never ran the first. They patched only price
and stock, on one thread and one schema, and seldom asked anything twice, so a stale cache would have passed. And the large catalogues had
been dropped from the runs with narrow vectors, because they took two minutes each time.

## Choices

**A real store, on a loop that the test turns.** Real threads would add the races between a merge and its patches, but the simulator has
those, and a seed would no longer give the same segments. Readers are real threads, since they share memory with the writer and no
simulator sees that.

**Read now, check later.** The oracle is far slower than the index, so a reader that waited for it would hardly ever overlap a write.
Answers are filed under their request and snapshot, and the oracle answers each such pair once, on four threads, while nothing writes.
A repeat is then free, and two different answers to one pair point at a cache or a race. With matches found once for all of a search's
pages, the large catalogues went from 124 s to 27 s, with as many requests (one run each, on a busy machine).

**Aimed changes and aimed searches.** A change at random among 100,000 listings is on no page. So some batches change the hits of
the searches that are being repeated, and some searches are made from a changed listing's old and new values.

**Getting one large segment.** The store cannot be told what to merge. Loading until it happened to build one gave 224,000 listings
where 100,000 were wanted, and counting on its tiers gave half of what was wanted. Loading with no merges, and then reopening the store
with a merge width of about as many segments as there are, gives the size asked for, and a test fails if it does not.

## Can they fail?

Eight faults were put into the index, one at a time. The tests ran in the order of these columns, until one failed.

| fault | 20,000 changing | 110,000 changing | 70,000 with odd values |
| --- | --- | --- | --- |
| An old snapshot loses one in 512 of the listings whose bits have changed since | caught | | |
| An old snapshot goes back only one step in the journal | caught | | |
| Facets count one match too many, at one bound | caught | | |
| A sort ignores how far a stock may have jumped | missed | caught | |
| The index of patches is never brought up to date | missed | caught | |
| Ties with a segment of over 65,536 listings ignore the id | missed | caught | |
| A sort allows for half of a price's drift | missed | missed | caught |
| A column's greatest value is not raised by later patches | missed | missed | caught |

So size matters, and the older test with its narrow patches still earns its place. The last row suggested a blind spot: the changing
catalogues had a few extreme numbers from the start, and one of those is enough to make any bound true. They now come only in the last
third of the rounds. The table is from before that change.

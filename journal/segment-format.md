# The segment format

## The problem

Each replica must answer 12,500 searches a second over 400M listings, so a search's cost has to grow far more slowly than
the catalogue. And the log is physical: every flush (500 to 1,500 listings, 40 times a second) and every merge's output
goes to every replica. One format has to be quick to search when huge, and small and quick to write when tiny.

## The prototype: ours or Lucene's?

These figures are the prototype's, taken before this code existed: one thread, all in memory, AMD EPYC with AVX-512, no
HTTP and no writes. Both engines ran one query plan, and both had a global rank column and global facet ordinals, which a
real index lacks.

| mean / p99 µs a search | tuned Lucene 10.6 | prototype |
| --- | --- | --- |
| 4M listings, one segment | 71 / 580 | 18 / 146 |
| 40M, one segment | 460 / 4,287 | 72 / 738 |
| 4M, 25 segments | 225 / 1,200 | 54 / 281 |
| postings and sort structures at 40M, bytes a listing | 97 | 132 |

A third more postings bytes bought four to six times the speed, so the format is our own. The prototype's options, at 40M:

| choice | kept, mean µs | lost |
| --- | --- | --- |
| probing a sparse list | bucket directory and one vector compare: 64-70 | 64K windows with a vector scan 74, with galloping 167; directory without vectors 183 |
| headline | a bit beside each posting: 70, at 3.7 B a listing | a second list: 68, at 29 B |
| sort by a field | a prefix of each list in value order: 70 | block minima, best first 110; one global value order 151; a scan 400 |
| bitmaps | for terms in 1 listing of 32 | 1 of 128: 6% slower and 31 B more |

The global order lost because words and categories correlate with price. The prototype had no sorted dictionary, no
checksums, no merge and only three sort orders, and it spent 56 bytes of header on each term. The rest is about those.

## Method

Reference workload, CPU time of one thread, on a shared 32-core AMD EPYC. The same code gave times 50% apart as other work
came and went, so paired figures below ran at the same moment. Bytes are exact. Read times are the best of 25 rounds.

## Where the bytes go

| bytes a listing, at | 500 | 4,000 | 30,000 | 1M |
| --- | --- | --- | --- | --- |
| stored listings | 360.8 | 360.6 | 360.7 | 361.7 |
| ids and their index | 17.7 | 18.5 | 19.3 | 20.7 |
| numeric and keyword columns | 14.0 | 15.0 | 15.8 | 16.8 |
| lists | 23.8 | 40.4 | 61.2 | 115.0 |
| sorted prefixes | 0 | 1.5 | 3.8 | 10.9 |
| dictionary, with inline lists | 174.4 | 127.7 | 86.6 | 17.7 |
| dictionary's index | 77.8 | 62.9 | 38.4 | 6.3 |
| contents and checksums | 0.7 | 0.2 | 0.2 | 0.1 |
| **all** | **669** | **627** | **586** | **549** |
| distinct terms a listing, of 42.5 postings | 26.5 | 18.5 | 10.3 | 1.5 |

A flush of 500 pays 9.5 bytes a term for its key, its postings and its index together. The prototype's headers alone would
have been about 1,500 bytes a listing there. Stored listings are now the largest part at every size: the next saving is to
compress them, and the contents carry a codec for that.

## The dictionary

It is sorted, for prefixes and typos later, and has a hash index for exact look-ups. The index has no empty slots: a
directory gives each bucket's range in an array of one-byte fingerprints, and a separate array gives the block. A miss
reads only the first two. The same class indexes ids, where nearly every look-up is a miss.

| ns, with hashing | 500 | 4,000 | 1M |
| --- | --- | --- | --- |
| id missing / present | 33 / 58 | 27 / 49 | 56 / 454 |
| term missing / present | 31 / 158 | 31 / 157 | 81 / 869 |

About 15 ns of a term's figure is making its key, which a search does once for all segments. Opening takes 1 µs at each size.

| tried | result | |
| --- | --- | --- |
| blocks of 16 terms, not 8 | 641 bytes against 654 at 1,000 listings; a hit took 592 ns against 314 at 100,000 | lost |
| inline lists up to 16, not 8 | 4 to 5 bytes a listing fewer; longer blocks to scan, which was not timed | not taken |
| varints decoded without branches | a hit took 143 ns against 145 | removed |
| keys rebuilt by whole words, not a copy call | an ordinal's value took 74 ns against 107 | kept |
| a filter and binary search in place of the index | reasoned: 36 bytes a listing fewer in a flush, for about 12 dependent reads a hit | not built |

I was sure that mispredicted varint loops were the cost of a hit. They were not. An earlier reading of 100 ns for a missing
id was wrong too: the benchmark was missing the cache on its own keys.

## Inverting a flush

The first builder did the usual thing: each document hashed and de-duplicated its terms, a table numbered the flush's
distinct terms, and those were sorted. But more than half of a flush's postings bring a new term, so the table removed
little, and it and the sort chased pointers: together over 40% of the profile. The second sorts every occurrence by
radix, seven key bytes at a time, and drops repeats as it reads them out.

| µs a listing | 1,000 | 4,000 | 30,000 | preparing a document |
| --- | --- | --- | --- | --- |
| hash, then sort | 7.1 | 8.3 | 16.1 | 4.1 |
| radix sort | 3.8 | 4.6 | 6.3 | 3.1 |

It also leaves no table that a seller's choice of words could flood. It needs 32 bytes of heap an occurrence while it runs.
A table with a secret seed has since [replaced it, by a small margin](primary-cpu.md).

## Sorted prefixes

The real format needs seven orders, where the prototype had three. Its rule (1/24 of each list of 128 or more) cost 31.2
bytes a listing at 1M, and 5.4 in a flush of 1,000. The rule now is 1/32 of lists of 1,024 or more: 10.9, and nothing in
that flush. The reasoning is that a search reads up to 1,000 matches anyway, to count them. The two rules' search times were
not compared.

Prefixes were 45% of a 1M merge, and renumbering postings 16%, much of both in cache misses. Putting a listing's numbers in one
row, feeding all orders from one pass, and renumbering in a loop with no branch took the merge from 7.0 to 5.4 µs a listing.
The aim was 5. Merges of 1,000 to 30,000 listings took 4.3 to 4.7 µs in the best runs, and up to 7 on a crowded machine.

## Kernels

In a segment of 4,000, for each position: a sparse probe takes 3.4 ns, a price range 2.1, and the live check 3.0. At 1M
they take 8.5, 6.4 and 4.7. At 30,000, a probe took 6.5 ns with 128-bit vectors; with 512-bit ones it took from 3.7 to 8.6 over several runs.

- Compacting a batch in place looked as if it might stall later loads. In a separate bitmap test it was the quickest of three
  while in cache (1.05 ns, against 1.33 through a 64-bit mask and 1.11 in two passes), and the slowest on 128 MiB (16, 15 and 12). It stayed.
- A range is one unsigned comparison, by the borrow of a subtraction: 2.1 ns, against 2.8 for two signed ones.
- A dense list's headline bits are a second bitmap, not the prototype's second list. Reasoned: about 4 bytes a listing more,
  for one bit test and word-wise ANDs.

## Checksums

Verifying a whole segment at opening would make start-up grow with the index, and checking on every read would tax every
search. So blocks of 16 KiB are verified on first use, with one bit of heap each. A list is verified whole as it opens. A
column verifies a batch's blocks before its loop, which about doubles that loop (5.2 ns a position, against 2.1 to 4.2) until the whole segment
has been verified. A merge opens its inputs again with no block trusted.

Flipping single bytes is a weak test of this, since most flips change no answer that a test asks for. The test ruins each block
whole and runs each kind of read on a fresh reader. Deleting ten checksum calls from the readers, one at a time, failed it for
nine. The tenth guarded the bits for absent values, which never filled a block of their own; it now has its own test.

## Deletes

A snapshot is a count into a journal, so a commit costs only its own deletes. Each position has a stamp, the count just after
its deletion, behind a bitmap that is read first. Because 0 means "not deleted" and a truncation writes 0 back, any
value that a racing reader can see gives it the right answer, and reads need no fence.

## Open

- The index's hash is 32-bit MurmurHash3 with a fixed seed, since the bytes must be the same everywhere. Ids crafted to collide
  would make their own bucket slow to probe, and quadratic to check for duplicates. Answers stay right.
- A merge's scratch memory is 148 bytes a listing at 1M, none of it freed until the end.
- Nothing here was measured on a cold disk, or above 1M listings.

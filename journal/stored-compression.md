# How stored listings are compressed

## The problem

Stored listings were 360 of a segment's 550 bytes a listing, against an aim of under 530 in all, and every merge ships them
again. But they are read one at a time, 20 to a search that takes 20 to 70 µs, and such a search usually wants only the id,
title, price and stock. So a microsecond a listing is a third of a search or more, and blocks of several listings were never an option.

## The options

All six are in `experiments/StoredCompression.java`. Each file's even lines trained the dictionary, and its odd lines were measured.
The real text is Amazon's ePQA products (888) and the Leipzig Amazon-Google set (1,363 and 3,226). *Long* is the 146 Amazon
listings whose description passes 2,000 characters.

| mean bytes a listing | workload | ePQA | Google | Amazon | long |
| --- | --- | --- | --- | --- | --- |
| none | 358 | 494 | 332 | 1,285 | 8,011 |
| LZ4, each listing | 316 | 402 | 297 | 858 | 4,565 |
| zstd level 1, each listing | 269 | 334 | 242 | 600 | 3,025 |
| the same, with a 16 KiB trained dictionary | 201 | 218 | 141 | 489 | 2,625 |
| zstd, the description only | 294 | 459 | 272 | 617 | 3,041 |
| **a fixed Huffman code, long values only** | 285 | 375 | 255 | 767 | 4,564 |

| µs a listing: write / read four fields / read all | workload | ePQA | Amazon | long |
| --- | --- | --- | --- | --- |
| none | 0 / 0.4 / 0.5 | 0.1 / 0.1 / 0.3 | 0 / 0.1 / 0.1 | 0 / 0.2 / 0.3 |
| LZ4 | 1.1 / 0.2 / 0.3 | 1.1 / 0.3 / 0.4 | 2.8 / 0.4 / 0.4 | 16 / 2.1 / 2.1 |
| zstd | 4.8 / 2.1 / 2.2 | 6.9 / 2.3 / 2.8 | 8.0 / 3.2 / 3.4 | 30 / 10 / 9.8 |
| zstd, dictionary | 2.8 / 0.9 / 0.8 | 3.0 / 1.2 / 1.1 | 7.5 / 2.4 / 2.4 | 35 / 12 / 13 |
| zstd, description | 4.0 / 0.1 / 1.8 | 3.6 / 0.1 / 1.6 | 8.9 / 0.1 / 2.8 | 30 / 0.1 / 8.5 |
| **fixed code** | 0.5 / 0.1 / 0.8 | 1.2 / 0.1 / 1.1 | 2.8 / 0.1 / 3.1 | 10 / 0.1 / 19 |

Thread CPU time, best of 15 passes, on an AMD EPYC that other work kept overloaded. "Write" is what a flush pays, "four fields" a
hit, and "all" a get or an export. Figures under 0.5 µs are noisy: "none" cannot really be slower than LZ4. The losers were timed on
listings in arrays, not inside segments, so their cost to merges is reasoned.

## The choice

The fixed code, for values of 32 bytes or more that are not the id, a headline or a number.

- **The dictionary is far the smallest, and lost.** It adds 10 to 20 µs to a page of 20 hits, and searches are what replicas are
  bought for. Training took 50 to 700 ms, so a flush cannot have its own. A merge of inputs with different dictionaries must
  recompress, at about 3.6 µs on top of its 5.5; one dictionary for the cluster is more state to ship, version and keep for ever.
- **LZ4 finds little to match in 300 bytes.** What short text wastes is bits in each letter, which LZ4 does not touch.
- **zstd on the description alone** spends its gain on a frame and a code table for each value. It wins above about 1 KB, by a fifth
  to a third. That did not pay for a native library and eight times the write cost on usual listings. It could be added as a second mark.
- The fixed code needs no table, so a value is coded once, on the threads that parse, and merges copy it. A patch in place never sees it.

A segment of 1M listings went from 549 bytes a listing to 480, though each listing gained a 4-byte checksum meanwhile.

The code's lengths come from counting bytes in half of the ePQA and Amazon text, with a floor for the capitals, markup and
punctuation that those sets have had stripped. The workload's invented words played no part, and the Google set was not used either. It
comes to about 4.9 bits a byte on both.

## What it does not do

- Text outside the Latin alphabet would grow, so it is stored as it is. A catalogue in Japanese or Russian gains nothing.
- It decodes about 400 MB/s, so an export of long descriptions pays twice what zstd would.
- Titles stay plain. Coding them would save about 25 bytes more, for about 3 µs a page (both reasoned).

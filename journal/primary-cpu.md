# The primary's cost of an update, on the market

## The problem

[Overlays](overlays.md) spare about three updates in five from being indexed. The rest, and every listing of a first load, still cost what they did in
[the first profile](write-path.md). The aims were twice the top rate and twice the first load of `3657139`, on the `market` workload.

## Method

The machine, a 32-core AMD EPYC, was at a load of 30 to 100 from other work. One build timed in two processes differed by 30%, which hid every gain below.
So a throwaway variant of `experiments/LoadCost.java` loaded two builds into one JVM, each with its own class loader, and gave them turns on one thread, a segment at a time.
Steps that both builds shared then agreed within 3%. It also compared checksums of every segment, which stayed the same throughout. Trust the ratios, not the microseconds.

## What was tried

Each row is CPU time against the build before it, in µs a listing. "Long" has descriptions of 2 KB.

| change | step | before | after | kept |
| --- | --- | --- | --- | --- |
| Strings without escapes are skipped, not decoded; times without a regular expression | parse | 3.7 | 2.9 | yes |
| | parse, long | 7.3 | 4.5 | |
| Plurals by a table of endings; lists without a second parser; four Huffman codes a store | analyse | 4.7 | 3.5 | yes |
| | analyse, long | 16.8 | 11.5 | |
| A hash table of the flush's terms, and a sort of only the distinct ones | build, 500 listings | 8.4 | 8.4 | yes, narrowly |
| | build, 4,000 | 6.8 | 6.5 | |
| | build, long | 37.2 | 34.1 | |
| Inverting just before the terms are written | build | 6.1 | 5.7 | yes |
| Short lists sorted in an array, inline lists read without objects | merge of 16 | 5.8 | 5.1 | yes |
| Each input's terms read 128 ahead, and renumbered together | merge to 160,000 | 2.9 | 2.6 | yes |
| | the same, long | 15.5 | 15.7 | |
| Members of sparse lists written a word at a time | merge of 16 | 5.4 | 5.5 | no |
| MurmurHash without branches, and bitmaps set in an array | build | 7.5 | 7.4 | no |

The hash table had [lost before](segment-format.md#inverting-a-flush), and its first new version lost again: 10.7 against 8.9, in separate processes. It drew level only once a key was two padded words
and its cache misses were taken in a loop of their own. We had expected it to halve the inversion. What remains is flat: no line has 5% of a build.
We blamed mispredicted branches for the rest, and the last two rows say that we were wrong.

## Real text costs five times what the workload's does

The market's words have no punctuation. Titles and descriptions of real products (ePQA and the Amazon-Google set, 480 bytes a listing) took about 20 µs to analyse, against under 5.
Every word with a comma or a bracket went through the rules, with both of its neighbours. But a rule reaches across a space only to or from a digit, so `Stretches` now cuts wherever there
are letters on both sides. That took 17.7 µs to 11.6, together with the second row above. It gave the same words as the rules alone on 1.8 million random texts, and the same segments on the real ones.
What is left is text near digits. A cache of stretches was not tried, since our sample repeats whole listings and would have flattered it.

## The JIT is a quarter of a first load

The optimising compiler took 40% of the primary's CPU in the first 20 s of a load, on the crowded machine. One method, which had four loops over off-heap arrays, was compiled 16 times for 4.7 s of
the harness's 17.6: once on entering each loop, and again after each surprise. With one loop to a method there and in three other places, the harness's compiling fell to 10.7 s.
`-XX:-UseProfiledLoopPredicate` saved a further 6% and more `dontinline` rules nothing. Neither was kept, since the first would also touch searches.

## The chain of flushes

One flush runs at a time. Flat out, the primary used 3.5 of its six cores, and a flush of 14,000 lines took 34 ms to look up, 22 to resolve, 42 to build and 11 to log.

- Look-ups had consecutive shares of the lines, so only the first change to a listing could be worked out ahead. The hot listings' later changes fell to the serial step.
  Shares now go by id, a `LookUp` follows each chain, and the serial step checks the forecast and keeps no map.
- Look-ups analyse what patches made, fetch stored listings and overlays 32 at a time, and seek ids in order of hash.
- A large flush has up to four builders, where it had two. At 60,000 a second the market's flush has about 200 KB to index and makes one segment, as before.

A flush of about 15,000 lines then took 26 ms to look up, 12 to resolve, 22 to build and 11 to log, against 25, 18, 36 and 12 in the next run, of the build before.
What remains of resolving is cache misses on objects that other threads made. The price is more segments when flat out: 43 against 26, and still rising at the end of so short a run.

## Against `3657139`

Real processes, flat out, files in memory, 15 s after 15 s of warming. One run each, one after another. The primary was allowed six cores.

| | listings | load on the machine | first load a second | updates a second | per CPU-second | cores |
| --- | --- | --- | --- | --- | --- | --- |
| Market, at the end | 1.5M | 27 to 38 | 89,600 | 207,000 | 45,700 | 4.5 |
| Market, before the changes to the chain | 1.5M | 27 to 38 | 87,900 | 158,000 | 38,000 | 4.2 |
| Market, `3657139` | 1.5M | 27 to 38 | 77,900 | 82,900 | 17,400 | 4.8 |
| Reference, at the end | 700,000 | 90 to 130 | 30,800 | 124,000 | 58,300 | 2.1 |
| Reference, `3657139` | 700,000 | 90 to 130 | 30,300 | 91,800 | 34,700 | 2.7 |

The top rate is 2.5 times what it was, much of that from overlays and the merge policy. **The first load is only 1.15 times, and misses its aim.** So short a load is largely the JIT's, but
its best 3 s took only 132,000 a second. In some spells the flusher was idle for 40% of the time, waiting for the driver or the parsers; we did not find out which.

## Not built

- **Moving a listing in rank with the terms that it has.** A segment has no list of a listing's terms, and one would add bytes to every shipment. Analysis is about a tenth of
  what re-indexing costs, and inverting and merging would remain. Such a listing does now keep its compressed values. We [measured it later](write-stalls.md#a-change-of-rank).
- **Analysing a put only once it proves to need it.** About 9% of the market's updates are puts that become overlays, so this would save 0.3 µs of about 25. It would move
  the analysis of a first load from the parsers into the chain of flushes. It is worth another look for feeds that put every listing again.
- **Looking up the next flush while this one builds.** Its base would be a manifest that does not exist yet. This is the largest gain left in the top rate.
- **A warm-up of the write path**, as [searches have](warm-up.md). The first 3 s of a load ran at a quarter of the later rate, and a new primary starts as cold.

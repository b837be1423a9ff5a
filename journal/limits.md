# Limits that hold under a small heap

Most limits were already stated and tested one request at a time. The question was whether requests that are each *within* them could kill a
node. Three nodes ran with `-Xmx512m` on 18 cores, and a throwaway script sent floods from raw sockets.

| flood | before | now |
| --- | --- | --- |
| 200 searches of 1 MiB of `{},`, waiting for a snapshot | out of memory | 413 |
| 9,000 such searches of 8 KiB, too small to be counted as bodies | out of memory | 40 wait, and the rest get 429 |
| 9,000 unfinished requests of 6,000 tiny headers | out of memory | 413 or closed |
| 40 answers of 60 MB at once | out of memory | one served, 429 for the rest |
| 60 such answers that nobody reads | out of memory | the same |
| 32 MiB batches of distinct words, of tags, or of Chinese | the primary, out of memory | 413 |
| 100 short patches of 1 MB listings | the primary, out of memory | 413 |
| 3,000 connections that pipeline 3,000 requests each; 200 unread exports; 60 single listings of 340,000 objects; 300 searches of 1,400 words and 10,000 ids | survived | survives |

The lesson of the first three is that bytes on the wire are the wrong unit: `{},` is 3 bytes and a hundred as a tree. Counting tokens in the
parser would come too late to share a budget, so the signs that start a value are counted before parsing.

For answers, counting every one would let slow readers refuse ordinary searches. Only those over 1 MiB reserve ahead. A smaller one is
counted only if the socket does not take it at once. A client had also been given a second for each 50 kB of its answer in advance, so one that
read nothing of 60 MB could stay for 20 minutes. Time is now earned as pieces leave.

## Batches

These were the worst, because a client repeats a batch whose outcome is unknown, and so carries it to the next primary.

| text | terms for each byte | bytes of terms for each byte |
| --- | --- | --- |
| English prose | 0.16 | 1.3 |
| Chinese | 0.67 | 5.0 |
| hexadecimal codes | 0.88 | 6.1 |
| `ä-ö-ü` | 1.5 | 9.6 |
| `㌖`, which folds to six characters | 4.0 | 30 |

At 48 bytes for each term in the builder, a legal batch of the last kind needs 9 GB, so no sensible heap was safe. A fixed limit on words low enough
for it would refuse honest batches on large machines. So `FlushMemory` reckons the cost from the analysed listings and compares it with the heap.
Listings made by patches are not analysed until the parallel build, and analysing them all in the serial step would slow every flush. Only
what goes beyond a few MiB, which is safe at the worst ratio, is analysed there.

That was thought to be the end. Then batches *just under* the new limit killed two primaries in a row: 18 parsing threads each held the terms of
one listing. Facets over two million values did the same on a replica, with eight threads. Both pools, and a facet's tally, now follow the heap.

## What still falls over

Six floods at once (swelling batches, 32 MiB batches, large answers, unread exports, long headers and waiting lists) kill a primary with 512 MiB.
Several budgets have floors, so that one request of the largest size always fits, and together those are too much. With 1 GiB the same mix was
survived twice, at 1.8 GB of anonymous memory, though an ordinary search on that node once waited 5 s. The facet flood was tried again at 1 GiB only.

Three sockets that declare 32 MiB and send nothing hold the budget for bodies for 30 s. Reserving as bytes arrive would mend that, but lets
several honest large batches each get half way and all fail. With secrets it takes a `write` key.

## Each limit alone

Later, on two nodes with `-Xmx512m` and 200,000 listings, 29 limits on a single request were tried at or near the limit and just past it. None of the first was refused for
its size, and the second were all refused with a message that names the limit: in at most 22 ms, or 0.3 s for the three that need work to find out (indexing memory, by
puts and by patches, and a 64 MiB answer). The 65th export and the 4,097th connection got 429 in 10 ms or less, and a stalled body was closed after 30 s. Neither node logged a
warning. The longer timeouts and the shared budgets were not tried again.

## Limits against each other

Each limit had been tried alone, and two of them disagreed. A batch could change 128 MiB of listings, a frame held 257 MiB, and twice the size
looked like ample margin. But a searched keyword is kept three times: stored, as a whole term, and word by word. 104 listings of 1 MB of such
brands, patched by a request of 5 KB, made a record of 306 MiB. The primary synced it, could not frame it, and so could commit nothing more. After a restart its
log was the longest, and was adopted again. With plain tags the same batch makes 199 MiB and passes, which is how the first attempt to reproduce it failed.

| option | verdict |
| --- | --- |
| Lower the limit on changed listings to a worst ratio | Nobody knows the worst ratio. It doubles while a field is added, and changes with each segment format. Honest batches would be refused. |
| Split a record over frames | Any record could be shipped, but every replica must hold it whole on its heap, and the first release could not read the pieces. |
| Measure the finished record | Exact for every kind of record and every future format. The refusal comes after the work: 3.0 s for that batch. **Chosen.** |

Several batches share a record, so one that is too large is built again a batch at a time, and only the guilty batch is refused. A merge's record
carries the changes made while it ran, and had no bound either. Such a merge is given up, and the next has those changes in its file.

A directory that already holds such a record could be cured by a larger frame. That would send 306 MiB or more to replicas whose heaps nobody chose for it.
Recovery drops it instead, with all after it. That is safe because a commit needs a standby's copy, and no standby could ever receive it. Records just under the old
frame may or may not have been sent, so they are kept, and the frame grew by 2 MiB to be sure of carrying them. A two-node cluster that the first release had
left unable to start served again at its first start, with the last acknowledged seq.

`SizeLimits` now holds the fixed limits of a write's way, and `HeapBudget` all that follow the heap. `LimitsAgreeTest` encodes the largest messages and compares.

Still open: a record is written and applied on the loop. One of 306 MiB kept a primary silent for over 1.5 s in both tries with three nodes on a busy machine, and it was
replaced. One of 235 MiB, in a cluster of two, was committed in 3.1 s.

## Fuzzing

Resealing each format's checksums in the harness would have copied every layout, and gone stale with each change. A Jazzer hook makes
`CRC32C.getValue` return 0 instead, for the writers that make the seeds too. Jazzer moves the hook's jar to the boot class path, so the hook is
put in a jar of its own at each start.

Every finding was a stored length that sized an array before it was checked: in log records, in a segment's term dictionary, and in its keyword
lists. Each needs a sound checksum, so a bug in a writer and not a bad disk. But a node exits when it runs out of memory, and every replica would
have read the same bytes. The same pattern was mended by reading in checkpoints, key runs and packed text. Nothing was found in what clients send.

After the fixes each parser ran clean for 200 to 240 s on one core:

| parser | inputs | | parser | inputs |
| --- | --- | --- | --- | --- |
| `http` | 169,000 | | `frames` | 23,100,000 |
| `writes` | 872,000 | | `records` | 23,100,000 |
| `searches` | 1,650,000 | | `checkpoints` | 2,210,000 |
| `schemas` | 2,750,000 | | `keys` | 890,000 |
| `tokens` | 142,000,000 | | `segments` | 1,390,000 |

Only Tessera's classes are instrumented, so the fuzzer gets little guidance inside Jackson, and `frames` is the shallowest of these. What a node
then does with a well-formed but senseless message is not fuzzed.

## Idle connections and slow uploads

The limit on connections followed the heap and not the file limit, so 1,100 idle ones could take all of 1,024 handles, which the store needs too. Clients now get
half. Sockets are counted on the accepting thread, since those on their way to a busy loop were not bounded. That alone would let idle clients lock others out for two
minutes, so when seven eighths are taken, 5 s of idleness closes one.

A body took its memory when its length was declared, so eight uploads that sent almost nothing held the whole budget. Taking memory as bytes arrive is not
enough: an upload can send all but its last bytes and then trickle. So those that are over 2 s old may hold only three quarters of the budget between them.

# The log is the index

## The problem

A write must be durable on two nodes, searchable within a second on thirteen, and indexed only once, at 60,000 a second. A
replica must become primary in about a second, so nothing may need rebuilding when it does. And the log must say truthfully,
after any crash, what it still holds: takeover counts a node's disk id as evidence that it lost nothing.

Unless a figure is given, the choices below were reasoned and not measured. Timings come from a 32-core AMD EPYC that other work
kept at a load of 30 to 110, with the data in memory-backed files, so they compare options and are not benchmarks.

## What a record holds

| option | for | against |
| --- | --- | --- |
| Operations, which every node indexes | The fewest bytes | Every replica pays for indexing and merging, out of its search cores |
| A write-ahead log, and segments shipped apart | The usual way | Every write is stored twice, and a new primary must index the gap before it serves |
| The flushed segment is the record | One copy; a replica appends and maps | About 40 small segments a second, and every merged byte is shipped |

We took the third. A flushed segment is read where it lies in the log file, which is mapped once at its full, sparse length.
A file for each flush would cost a creation, a directory sync and a mapping 40 times a second, and unmapping stops every thread.

## Never overwrite

The first plan cut a torn or conflicting tail with `ftruncate`. It fell to two objections before it was written. A flush or a
merge of the deposed primary may still be reading that tail through the mapping, and a read past the end of a mapped file is a
fault, not an exception. And a cut that spans several files is several steps, each of which a power cut can separate.

Instead a file's name holds its first position, and a later file supersedes whatever earlier ones hold from there on. Dropping
a tail is then the creation of one empty file. After a restart the next append starts a new file, which is also why sound
records behind a torn one cannot come back. The position is in the name and not in a header, because a header can be torn, and
a last file with a bad header could be either a creation that never finished or the loss of all its records.

A record's magic number is its last four bytes. An append that runs out of room leaves a prefix, and its batch is told that
nothing was applied. If the record ended in zeros, the hole beneath it could complete it.

## A torn tail or damage?

A bad checksum at the end of the log is normal after a power cut, and the node keeps its disk id. The same checksum in a record
that was synced means that it lost something it may have acknowledged, and it must not.

We first meant each frame to carry the position that was synced when it was written. That needs a search for frames beyond the
bad one, and says nothing of the last record, which on an idle cluster is the last for hours. One mark in the file's header,
rewritten after each sync, needs no search and covers the last record once the kernel has written it back. It costs one more
dirty page for each sync; we have not measured that on a real disk.

## Starting afresh in one step

Giving up a damaged log and installing an image both replace the log, the checkpoint and the disk id together. Logs and
checkpoints carry the disk id in their names, so both are: write the new files, store the new id, run ordinary recovery. There is
no second way to build a state from files. Nothing is ever renamed: a large part is durable before anything names it, and one
that nothing names is read in full before it is believed.

## One flush at a time was not enough

A flush looks ids up in the state that the one before it left, so flushes are serial. We expected the analysis of patched listings
to be the cost, and spread only that over threads. One store then took 40,000 reference updates a second. In the profile, 76% of
the serial thread was building the segment and 22% was look-ups and patching; analysis was 9% as much, on other threads.

Overlapping one flush's look-ups with the last one's build would have saved that 22% at best, and needs deletes against a
segment whose positions are not yet known. So a flush is now split into one segment for each 1,024 listings, eight at most,
which are analysed and built at once. The same run took 98,000 a second. The price is more small segments: 2,170 bytes
shipped for each update against 1,660, and 40 segments against 21, though at two and a half times the rate.

## Idempotency keys

At one key a listing there are 36M in ten minutes, and a new primary needs all of them at once.

| option | why not |
| --- | --- |
| A hash table that the primary builds when it takes over | Seconds of work inside a one-second failover |
| A table that every replica keeps up | A random write for each key on nodes that never look one up, and a second thing to checkpoint and copy |
| A file for each checkpoint, written by each node | Hundreds to probe, different on every node, and the keys since the checkpoint still need an index |

So keys are a second kind of part. A commit carries a sorted run, the primary merges runs with the code that merges segments, and
a run is dropped when its newest key is old. Checkpoints, images, copying and deletion needed nothing new.

We guessed that interpolation search would make a look-up cheap, the hashes being even. With 36.5M keys in 24 runs a new key took
20 µs to rule out, more than a whole core at 60,000 a second, and on the serial thread. With a Bloom filter of two bytes a key,
one word read for each run, it takes 1.6 µs. Each word and each entry has its own check, because damage that hid a key would apply
a batch twice. Merging costs about 110 ns a key.

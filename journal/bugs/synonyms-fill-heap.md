# Synonyms within the limits filled the heap

**Found by** the testers of the write path, of guards and of stress, all models.

**How it showed.** 1 MB of rules with 100 phrases each ended the primary, and the repeat ended the next. With two nodes the record ended them at every restart. A set of 166 kB did it after a
dozen edits, and a large set of single words stalled the loop until the primary was deposed.

**Cause.** Each phrase had its own set of all the others, with a new list and string for each pair: 17 million entries. The table was built on the loop, by replay, after the record had been
logged. Old snapshots kept theirs, and were counted at 16 bytes a character.

**Fix.** There were two faults, the size and the place.

- `SynonymTable` holds each phrase once, in packed strings, and leads from a phrase to its rules. Repeats are dropped first, and so are rules that give a phrase nothing new. A query makes the lists that it needs.
- Replay keeps only the JSON. The first query that needs the table makes it. So no record of synonyms can stall or end a loop, also after a re-index changes the analysis, and a snapshot that nobody searches has no table.

**Not taken.** A limit on pairs would refuse rules that the manual allows, and would not heal a log that has them. A soft reference to the table would have had searches make it again and again when the heap is short.

**Test.** `OddDataTest.synonymsCostTheLoopLittleAndASearchNoMoreThanTheirLength` bounds the bytes allocated, and failed before. The existing tests of matching are unchanged but for one call. Both scripts hold: 25 edits took 3 s.

**Healing.** In three runs such rules ended the primary of two nodes of `7a438ea`. Started on the fixed build, both took writes and had all 1,000 listings. In two runs the record had stayed in the log, and its rules were in force.
The old node did not end again within 15 s of its restart in these runs, so the loop of restarts itself was not reproduced.

**Cost.** On each node the first search after a change or a start makes the table, and others that need it wait for that. It is linear in the rules; its time was not measured by itself.

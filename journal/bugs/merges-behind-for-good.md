# A disk with little room refused every write as overloaded

**Found by** the model tester of rounds, in 6 runs of 6.

**How it showed.** With 5 to 8 MiB free and only small parts, some 70 small puts were taken. Then every write, deletes too, got 429 "merges are behind", and the disk was not called short.

**Cause.** There were two. A merge left two margins free, but a disk was short only below one, so in between nothing merged and nothing freed room. And parts that no merge had room for still counted as debt,
which refusing writes cannot pay. That had been mended for keys alone, so versioned deletes on a short disk met it too.

**Fix.** A merge leaves one margin, the figure by which a disk is short. So a disk that is not short can rewrite its largest part. Parts of any kind count as debt only while a merge of that kind is under way, or pauses after a failure on a disk that is not short.

Calling a disk short below two margins would also have closed the gap. It was not built: it moves every threshold that is measured from there, and takes 4 MiB more from a small disk.

**Tests.** `FullDiskTest.aDiskThatIsNotShortHasRoomToMerge` and `mergesThatCannotStartKeepNoDeleteOut` failed before, in all five cases.

**Cost.** A rewrite that needs all but 4 to 8 MiB now starts, and writes that come meanwhile can make the disk short until it ends. `merge_debt` is 0 while no merge has room.

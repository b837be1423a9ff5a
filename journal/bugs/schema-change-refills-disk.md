# A rewrite for the next schema filled the disk again and again

**Found by** the model tester of the operator's tools.

**How it showed.** On disks that were 36% full, a long stored member was made a text field. Each rewrite filled the primary's disk, failed, and began again a second later. 40% of writes got 503, and the change was never given up.

**Cause.** A rewrite was given 3 times its input, and these needed about 7. The rule that gives a change up counted only finished editions, and its 5 s began again whenever a failed rewrite freed its files.

**Fix.** A merge that runs out of room after writing more than it was given raises that multiple, for the rest of the change, to above what it wrote (`ReindexRoom`). So the next waits for enough room, and does not stop the writes.
The change is given up if for 5 s the largest waiting rewrite would not fit even once other merges had ended and old snapshots gone. That also covers a change whose first editions leave too little for the last rewrite,
on a disk that is not short; by the code, that one waited for ever. A disk that something else has filled is not held against a change, unless the change's editions would make up the lack or it has outgrown its room.

Giving up at the third failure was considered. But three failures take 3 s, while the inputs of earlier rewrites stay for a lease, so changes that fit would have been given up.

**Test.** `SmallDiskTest.soIsOneWhoseFirstRewriteNeverFits` fails without the fix. In the tester's script the change was given up after 15 s, and 24 patches were refused in the first 7.

**Cost.** The first such rewrites still stop the writes while they run, and a new primary learns the multiple anew. The multiple is rounded up, so a change that would barely fit may be given up.

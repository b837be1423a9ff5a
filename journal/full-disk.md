# A disk that fills, and stays full

## The problem

Three nodes had 500 MiB each. One writer loaded 280,000 listings (about 310 MiB) and then replaced them at random. After 40 s writes began to be refused, and
after 85 s all were, deletes too. The nodes were ready, and their status and metrics showed nothing wrong. Catalogues of 150,000 and 215,000 listings
survived a minute of the same, so the first tries to reproduce it failed.

Three rules, each sensible alone, made a spiral:

1. No merge retired more than a quarter of the limit on pinned bytes, which was half of the free space. So as the disk filled, the segments that had been
   built while it was empty became too large to rewrite, and their deleted listings stayed.
2. Writes were taken until 4 MiB was left.
3. A merge needed twice its output free.

The first rule also stopped merging under a low `--max-pinned-bytes`. Parts too large to merge did not count as debt, so nothing pushed back: the simulator
reached 351 segments for a catalogue of 1 MiB.

## What was chosen

| question | chosen | passed over |
| --- | --- | --- |
| How much room to keep | The size of the largest part. Any part can then be rewritten, and each rewrite gives back at least what it took. | A share of the disk, which is too much on a large one and may be too little on a small one. The part's live bytes, which are only an estimate by count. |
| How to keep it | By refusing writes. Files that will go by themselves count as free, or a merge that used the headroom would itself stop writes. | A ballast file of that size. It would hold against other users of the disk, but means writing up to 6 GiB of zeros, again after each use. |
| A low limit on pinned bytes | The pins give way: a merge may always take an eighth of the index, and one part of any size. So at most 16 parts are too large to merge, until the cap of 6 GiB. | Refusing writes. The limit is there to protect the disk from readers, and would have stopped the shop for the sake of an export. |
| Small parts that hold a 32 MiB log file each | When short, the log leaves its file early, and such parts are merged into files of their own. | Counting a log file into the headroom, which frees nothing. |

Only the chosen column was built. On the same run the new rules saved 2,181 batches in 100 s and refused 3, with at most 0.5 s between two saves. The catalogue was then grown until
the disk was short, at about 450,000 listings. 200 batches of deletes were all taken, 103 MiB came free, and writes went on.

## Merges that took the room of writes

A later run with no pause between batches had 15 and then 25 of 150 batches of deletes refused on a short disk, each time for a fraction of a second. The disk was really full while the node
believed that 23 MB were free. Free space is measured four times a second, and a merge that ended between two measurements gave its reservation back without being
charged for its output, so the next merge was given the same room. Charging it made a simulated half-full disk refuse a write: merges had always been allowed
to leave less than the margin that writes need, and the stale figure had hidden that. They now leave twice the margin unless writes have already stopped.

## What it does not cure

- The directory that the old rules had filled, with under 3 MiB free on each node, did not recover by itself. Its ballast was spent, and no merge fitted. It now says that it is short.
- A replica that must be copied needs room for the copy beside its old data. We had it give up its log to make room. The simulator refused that at once: a node with a
  sound disk never loses a record that it has synced, and such a log may be the last that a forced recovery can use. So it logs what the operator can do, and waits.

## Quotas

`EDQUOT` ended the process. Treating it as a full disk is not enough, because `statvfs` leaves out a user's quota, so the node would keep no headroom and let pins take
half of a space that is not there. `quotactl` would tell, but only on some local file systems, and the kernel at hand had no quota format to try it with. So a node takes
the size of its files at the failure as the quota. Forgetting that after a time would let writes eat the headroom again, so it is forgotten only when a scratch file
proves that there is more room. That file was at first only a margin larger than the learnt quota allowed. But a write that fails may have been written in part, and those
bytes were not counted, so after a large one the probe fitted under an unchanged quota, which was forgotten. The probe now allows for the whole of every failed write. A standby on a FUSE file system that failed writes past 150 MiB stayed up, where it had died before, and caught up once the quota was raised.

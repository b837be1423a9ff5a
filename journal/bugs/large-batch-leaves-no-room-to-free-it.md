# A disk stayed full after a large batch, though nearly all was deleted

**Found by** a model that tested small disks and quotas under kills, in 2 runs of 2. Its short case held, because the large batch was refused.
No fault is needed. Three disks of 24 MiB took 750 listings of 8 kB and then 1,800, which left 1.1 MiB. With all but 300 deleted, no put was taken for 45 s, and no merge had run.

**Cause.** A batch's segments lie in its record, and the log file goes only once all of them have been moved out. Two rules overlooked that.
A batch had to leave only 1 MiB, which merges may not take. And the headroom was the largest part, though a record of 14 MB has six.

**Fix.** The headroom is at least the sum of the parts in any one log file. A leader takes a batch only if room is left to move that much, or the batch's own parts if they are more.
A standby's test under a quota is as it was, so that it refuses nothing more of what a leader has logged.

| not built | why |
| --- | --- |
| Lend the ballast to merges, as under a quota | 3 MiB would have done for these 300 listings, and not for 1,000. |
| Keep every batch out of the whole headroom | Under a stream of large batches a disk would refuse them and never be short, and so never be tidied. |

**Tests.** `SmallDiskTest.soDoesOneThatTookTheLargestBatchThatItCould` fails without the rule for batches, with one partition. With two it passed before too. The real case holds with one partition and with two.
My first form of the test wrote before the disk had been measured, and showed nothing.

**Cost.** A batch that lies in the log needs twice its size free, and 1 MiB. That disk now takes 880 listings at once where it took 1,800. Up to one log file's parts more count as headroom, which matters only while the largest segment is smaller than that.

**What is left,** from reading. A quota that no write has met yet shows no lack of room, so the rule cannot see it. A batch that is indexed ahead has files of its own, and is judged as before.
Merges may spend the room on parts of several log files, and free none of them until more is deleted.

## The fix caused a bug

A model that tested it overwrote 3,000 listings, 1,200 at a time, on disks of 96 MiB. The batch was refused for good: the disk was mostly old log files, but had too much free to be short, and only a short disk was tidied.
I had seen that trap, and took it for an old one that needed a still larger batch. Doubling the room that a batch needs brought it into plain use.

A leader now tidies as if it were short for 10 s after it has refused any record for room. So a client that keeps sending a batch which can never fit keeps segments with over 2% deleted being rewritten.
`SmallDiskTest.aBatchThatIsRefusedHasRoomFreedForItThoughTheDiskIsNotShort` fails without that. A scaled copy of the feed did not.

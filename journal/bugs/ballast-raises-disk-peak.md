# The reserve for patches raises the disk's peak

**Open.**

**Found by** the model that [made the ballast grow with patches](spent-ballast-never-refills.md), as that fix's cost.

**How it shows.** 200,000 listings get 40,000 patches of 800 bytes. The primary's disk peaks at 175 MiB, against 115 MiB without that part of the ballast. The script allows 11% more.

**Cause.** Only a checkpoint frees the log, and it writes every patch again. A quota shows only when a write meets it, so the only way to be sure of that room is to take it.

| tried | result |
| --- | --- |
| Hold nothing for patches | 19 of the 49 cases of `UnmetQuotaTest` fail. |
| Hold them once, where they are held twice | 3 of the 72 cases of `UnmetQuotaTest` and `FullDiskTest` fail. By arithmetic the peak would still be 26% higher. |

Both were undone, since a cluster that takes no delete is worse than a higher peak.

## A second attempt

Another model weighed the primary's blocks every 20 ms, through the script's load and 40 to 45 s after it, since the script stops before the first checkpoint. Each figure is the peak of one run on a busy machine, in MiB.
With 200,000 patches the timing of merges moves it by more than most of the differences, and two of those runs were at their peak when they ended.

| the ballast holds | 40,000 patches | 200,000 | `UnmetQuotaTest`, `FullDiskTest`, `DiskSpaceTest` |
| --- | --- | --- | --- |
| Nothing for patches | 122 | 695 | Fail, as above |
| Them twice, as now | 171 | 729 | Pass |
| Them twice, and shrinks once they are merged | 176 | | Not run |
| Them once, and shrinks likewise | 129 | 593 | 3 of 76 fail |
| Them once, and again as far as log files will outlast the checkpoint | 178 | 750 | Pass |

None was kept.

- **Once** comes near the old peak, but under the smallest quota two cases take no delete again. The third failure only expects the ballast not to shrink by itself.
  The likely cause is that a small part keeps the log file with the patches. The first checkpoint then frees nothing, and the merge that moves the part needs a second checkpoint beside it. So the patches lie on the disk three times.
- **The last row** was to hold that second share only where it is needed. The guess was that few log files have small parts. It gained nothing: the ballast still reached 137 MiB, against 144.
- **Shrinking** lowers what the disk holds afterwards, from 117 MiB to 59, but not its peak.

**Why no size of reserve mends it.** A hidden quota may lie just above the most that the store has ever taken. So the room for a checkpoint is sure only if it has once been taken, on top of the log. If merges then absorb the patches first, that room was never needed, and the peak is higher by it.
A probe that takes the room and gives it back has the same peak, and only hides it from a script.

**What would.**

- Let a checkpoint name its patches in the log, as it names small parts, so that it needs no room for them. That changes its format, images, backups and repair.
- Ask the kernel with `quotactl_fd`, and hold nothing where it rules out a quota. That gives no answer for NFS, ZFS or Btrfs, or for a quota that is switched on later. It could not be tested: the kernel at hand has no quota format, so every quota in these tests is imitated.
- For most of the gain, hold the patches once, and let no checkpoint spend the ballast until the small parts have left the log files that it should free. That reorders what a full disk does, and was not tried.

## A third look, for 0.6.0

The guess was that the disk holds room which is taken and unused, such as the unwritten end of a log file, and which could count towards the reserve. A listing of the primary's files at the end of the script showed none.
Of 165 MiB of blocks, the ballast had 66, two log files 50 and the segments the rest. The log files' unwritten ends take no blocks, so a quota does not count them.

The script allows 13 MiB for patches, and they are 31 MiB. So the third way above cannot pass it either, and only the first mends the issue on every file system.
The second has a further cost: on a disk that another program fills, only room that was taken is sure, quota or none. Nothing was changed.

**Test.** `known-issues/run ballast-raises-disk-peak` is expected to fail.

**A lead, from reading only.** A spent ballast was once not refilled with about 1 MiB free, so deletes stayed refused. `DiskSpace.refresh` keeps it spent until what it lacks and a quarter of the margin, up to 1 MiB, are free, and meanwhile no merge gets room. This was not reproduced.

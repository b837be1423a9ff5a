# The reserve for patches raises the disk's peak

**Open.**

**Found by** the model that [made the ballast grow with patches](bug-spent-ballast-never-refills.md), as that fix's cost.

**How it shows.** 200,000 listings get 40,000 patches of 800 bytes. The primary's disk peaks at 175 MiB, against 115 MiB without that part of the ballast. The script allows 11% more.

**Cause.** Only a checkpoint frees the log, and it writes every patch again. A quota shows only when a write meets it, so the only way to be sure of that room is to take it.

| tried | result |
| --- | --- |
| Hold nothing for patches | 19 of the 49 cases of `UnmetQuotaTest` fail. |
| Hold them once, where they are held twice | 3 of the 72 cases of `UnmetQuotaTest` and `FullDiskTest` fail. By arithmetic the peak would still be 26% higher. |

Both were undone, since a cluster that takes no delete is worse than a higher peak.

**To try.** Let a checkpoint name its patches in the log, as it names small parts, so that it needs no room for them. That changes its format, images, backups and repair.
Or hold the room only where the kernel cannot rule out a quota, which needs a native call and a list of file systems.

**Test.** `known-issues/run ballast-raises-disk-peak` is expected to fail.

**A lead, from reading only.** A spent ballast was once not refilled with about 1 MiB free, so deletes stayed refused. `DiskSpace.refresh` keeps it spent until what it lacks and a quarter of the margin, up to 1 MiB, are free, and meanwhile no merge gets room. This was not reproduced.

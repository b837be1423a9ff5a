# `verify` called a backup sound that could not be restored

**Found by** the operator tester, a model.

**How it showed.** One flipped bit in a description's `position`. `verify` passed it, and `restore` failed with "No value present".

**Cause.** The files had checksums, and the description had none.

**Fix.** A description has a checksum, which earlier releases ignore. One of theirs is held against what it says twice: the snapshot in its name and token, and the epoch and position in its image's name.
A damaged description stops no other backup, keeps every data file from being pruned, and is never passed over in silence for an older one.

An entry removed by hand from an old description's list of files is still not seen. Reading the image's own list takes opening every segment, which is a restore.

**Tests.** `DownloadTest` flips every bit of a description, and has an old one that disagrees with its image. Both fail without the checks. The script holds.

**Cost.** None that matters. The format is still 1.

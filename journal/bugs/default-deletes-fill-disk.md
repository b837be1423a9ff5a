# Remembered deletes filled the disks of an empty catalogue

**Found by** the model tester of carried-over bugs, in 2 runs of 2 on disks of 32 MiB.

**How it showed.** With no version unit and no floor, versioned deletes were taken until the disk was short. Every put then got 503, with nothing to say why.

**Cause.** Only the floor forgets a delete, and nothing bounded them while it stood still. [The floor](../version-floor.md) had replaced the old shares with a warning.

**Fix.** `TombstoneLimit` gives absent listings a share of what the store may take. A line that would remember more gets `unavailable`, which names the cure. Nothing is forgotten and no unit is guessed.

| line | refused past |
| --- | --- |
| A delete or a patch of an absent listing | A third. Deletes on a short disk have only its own rule. |
| A delete of a listing that exists | A half, so that a flood of unknown ids keeps no real delete out. Never on a short disk, where it makes room. |
| A put of a new listing | Two thirds, which only filling and emptying the disk by turns reaches |
| A newer delete of one that is remembered, or one with `forget` | Never; they add nothing |
| A restore | Never. [A share once kept an export out](export-past-held-share.md) of equal disks. |

| passed over, by reasoning | why |
| --- | --- |
| Count all of `version_bytes` | Listings that exist have versions too, and no floor frees those. |
| Never refuse a delete of a listing that exists | Putting and deleting fresh ids would stop the puts, as before. |
| A final refusal, such as 412 | Clients drop such a line, and the listing would stay. |
| Keep an exact count in the manifest | It changes the checkpoint. A flush instead weighs 256 ranges of each part, and only once all versions together pass the share. |

**A failed try.** The first version refused deletes past a half on a short disk too. `VersionsOnSmallDisksTest` showed that this breaks the promise that a short disk takes deletes.
The second still refused unknown ids there. A model tester let another file shrink the share, and one such id then kept 3,000 real deletes out (`linesThatRememberLittleKeepNoDeleteOut`).

**Tests.** `ExpiringDataTest.absentListingsStopAtTheirShareOfTheDiskUntilTheFloorRises` failed in its four cases with the limit taken out. The tests that fill a disk with deletes and free it by the floor now get there with restores, and assert what they did.

**Cost.** A cluster whose remembered deletes already take half of a disk refuses more until its floor rises. One `delete_where` can pass the share by what it deletes.

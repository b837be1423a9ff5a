# A plain delete raised the version of every field

**Found by** the model tester of the last fixes, in 3 runs of 3. [The fix for deletes that freed nothing](deletes-of-patched-free-nothing.md) caused it, and no release has it.

**How it showed.** Absent listings hold a quarter of the disk. A listing has a put of version 1 and a long description of version 100. It is deleted and put again, without versions. A price of version 2 was then `stale`.

**Cause.** To drop the held values, `Versioning` gave the delete the newest patch's version, which covers every field. Behind that, what a batch did depended on how full the disk was, which no client or oracle can know.

**Fix.** That rule is gone. A delete without a version holds the values and leaves the versions, as in both releases. A lack of room may refuse a batch, and does nothing else. Such a delete is refused only if the disk is short,
absent listings have their quarter, and it would hold over 1 KiB. The refusal names the version that frees the values, so the client chooses what the cluster used to choose for it.

| rejected | why |
| --- | --- |
| Keep each field's version and drop its value, as the tester proposed | A later put that is older than the patch is acknowledged, and its listing lacks a member that both put and patch had. That is the same loss in another field. |
| The same, and refuse that put | A row would need a mark for a dropped value, which neither an export nor `Operation.restore` can carry. |
| Drop the values at every plain delete | It does not depend on the disk, but changes what both releases do on a roomy one. |
| Refuse whenever the disk is short | One such listing would stop a `delete_where` of a million others, which is how a disk is freed. |
| Never refuse | Deleting a catalogue that patches had made large would again move all its bytes to where only time frees them. |

**Tests.** `VersionsOnSmallDisksTest` has the simulator compare every answer and listing with the oracle, on a disk whose quarter is taken and on a short one. The oracle needed no change. Both cases failed before, and so did
`ExpiringDataTest.aDeleteWithoutAVersionLeavesVersionsAndValuesWhenAbsentListingsHaveTheirShare`. The test of the old rule asserted the bug, and was replaced by `deletingListingsThatPatchesMadeLargeFreesTheirRoomOrAsksForAVersion`. The tester's script holds.

**Cost.** To free a disk that such values fill, the deletes need a version. Plain ones can leave a quarter of it and one batch's values taken until `--keep-deletes` has passed, and more if they came while it was not short.

**Later.** `VersionsOnSmallDisksTest` took any refusal for right, and passed when every plain delete of a listing with versions was refused. It now says which batches may be refused, and fails then. Both forms fail with the old rule put back,
and with no limit on what is held. The message of commit 97889881 is wrong to say that the earlier form passed with no limit.

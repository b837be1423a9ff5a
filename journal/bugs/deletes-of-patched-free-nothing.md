# Deleting patched listings freed no room

**Found by** the model tester of the core.

**How it showed.** A large member had come to each listing by a versioned patch. The disks filled, the whole catalogue was deleted by a filter, and they stayed full. One large delete was even refused.

**Cause.** A delete holds the values of newer patches, for a put that may come late. So the bytes only moved from the listings to the versions, for `--keep-deletes`, whose [time stood still](full-disk-stops-expiry.md).

**Fix.** What is held for absent listings has a quarter of the disk, and none while the disk is short (`HeldRoom`). Without that room, a delete without a version that would hold over 1 KiB takes the version of the listing's
newest patch. It came after that patch, so this is an order in which the operations could have happened, and no put that would need the values is admitted any more. A versioned delete also drops the values of patches of just its version, which nothing could use.

Two other ways were rejected. Dropping the values and keeping the versions lets a late put make a listing that lacks a member which both put and patch had. Dropping the fields' versions too lets an older value undo a newer.

**Test.** `ExpiringDataTest.deletingListingsThatPatchesMadeLargeFreesTheirRoom` fails without the fix. In the tester's script 60 MiB fall to 35, and puts are taken.

**Cost.** In that one case a delete without a version changes the versions, and a put that is not newer than the last patch is answered `stale`, where it would have brought the listing back.
A versioned delete that is older than the patches must still hold their values. A newer one frees them.

**Later.** Taking the patch's version [lost later patches](delete-makes-patches-stale.md). Such a delete is now refused on a short disk whose quarter is taken, and asked for a version.

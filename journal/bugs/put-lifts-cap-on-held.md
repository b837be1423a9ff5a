# Any put in a batch lifted the limit on held patches

**Found by** a model that checked the fixes. [An earlier fix](delete-makes-patches-stale.md) caused it, and no release has it.

**How it showed.** A feed that mixes puts with patches for absent listings filled the whole disk with held patches, where the limit is a quarter. Time then [stands still](full-disk-stops-expiry.md), so they never went.

**Cause.** A batch with a put was never refused for that limit, because a late put must not wait while its delete ages. Nearly every batch of a real feed has some put.

**Fix.** Only a put for whose id a delete or a patch is remembered excuses its batch. No other put loses anything by waiting. The look-up is made only once the limit is reached.

**Test.** `ExpiringDataTest.putsOfOtherListingsMakeNoRoomForPatchesThatWait` held 340 kB of a 400 KiB disk before, and holds a quarter now. The finder's script was not kept, so there was none to run again.

**Cost and what is left.** Past the quarter, the other puts of such a batch are refused with it. A feed that has an awaited put in every batch can still fill the disk. That is the known `full-disk-stops-expiry`: refusing it too could revive a listing.

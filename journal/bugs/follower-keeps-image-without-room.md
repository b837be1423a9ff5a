# A follower never gave up an image that had no room

**Found by** a tester, a model, that tried the operator's tools.

**How it showed.** Both regions had disks of 160 MiB, 60% full. The follower was paused past the pin limit while every listing was written again. It never served again, even once deletes had shrunk the source to 3 MiB, and `status` gave no reason.

**Cause.** An image needs room beside the old state. The follower kept the image that it had chosen first, and renewed the files that it had of it. The source holds an image for as long as it is asked for.

**Fix.** `ImageRoom` compares what the images lack with the free space, here and on a standby. If they do not fit, nothing of them is fetched, other spare files go, and `status` says how much more is needed. After 15 s they are given up for newer ones.
Fetching until the disk is full and then giving up would have sent most of the index across the link every few seconds.

**Test.** `FollowerLinkTest.anImageThatHasNoRoomIsGivenUpForOneOfASourceThatHasShrunk`, with one partition and with two. It catches a weakening. In the tester's script the follower now serves once the source has shrunk.

**Cost.** The source makes an image every 15 s for a follower that has no room.

**What remains.** A follower still never gives up its old state to make room, since that may be all that a forced promotion has. So one without room for both waits for more disk, or for a smaller source.

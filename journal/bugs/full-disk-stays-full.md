# A full disk could stay full

Found by the model tester of stress, in three forms, on small tmpfs disks.

| how it showed | cause | fix |
| --- | --- | --- |
| With smaller disks on the standbys, they filled to the last byte, and not even a delete committed. | The primary looked only at its own room. | A standby reports what its store could take in all, and the primary uses no more than the roomier one has. Writes, merges and pins all follow from that one figure. |
| Versioned, keyed deletes of absent listings used up the headroom. | Any batch of deletes was admitted, though rows and keys are new data. | Once half of the margin is gone, a commit is refused unless it frees about what it takes. |
| Deleting one listing in a hundred, with nearly all the bytes, freed nothing. | Waste was a count of listings. | A job weighs the deleted listings by their stored size (`DeadWeights`). |

A standby reports its capacity and not its free space, which would be too high by every file that the primary has made and it has not yet copied.
The primary's own `short_of_disk` leaves the standbys out. Otherwise it would hand over to a node that has less room.

## Tests

`SmallDiskTest.soDoesOneWhoseStandbysFillFirst` and `deletesThatFreeNothingLeaveTheRoomThatOthersNeed`, and `FullDiskTest.deletingAFewLargeListingsFreesTheirRoom`. Each fails without its fix.

## Cost and what is left

A standby's report has one more member, which older releases ignore and do not send. A primary with segments that get deletes runs one small job a second. Speed was not measured.

On a nearly full disk, a delete of an absent listing with a key or a version gets `unavailable`, and so may the batches that share its flush.
If another program takes the headroom, room must still be freed by hand. The smaller of two standbys still fills, and falls behind.

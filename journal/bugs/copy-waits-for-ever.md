# A joining node waited for ever on a parent with a full disk

Found by the model tester of replication.

## How it showed

A new node logged "Copying from n1" and then nothing, though both standbys had room.

## Cause

A parent that could not write an image gave no answer. The child counted only stalled files as a reason to leave, and it had none yet.

## Fix

The parent declines, and the child logs that and takes another. A question that is not answered counts as a stall too, after 30 s and a second for each 256 MiB of the index. That covers a hung disk, and a parent of an older release.
The refusal is a `Decline` with the question's id, which an older child ignores.

The child asks again each second, and under writes each question began another image. A parent now makes one at a time for each.

## Test

`CopyTest.aNodeLeavesAParentThatCannotMakeAnImage`, with a full disk and with a hung one. Both fail without the fix.

## Cost

None in format. If every parent is full the node goes from one to the next, and logs it every time.

# Large pages that were passed on ended a node

Found by a model tester of the guards of 0.6.0.

## How it showed

After a move to another layout, 30 clients asked an old node of 512 MiB for pages of 46 MB. It ended with `OutOfMemoryError`.

## Cause

`PassedRead` read each answer whole, for up to 1,024 reads at once, and only then reserved its room.

## Fix

It reserves the `Content-Length`, among answers and in the `HeapPool`, before it reads a byte, and reads into one array of that size. Without room the client gets 429.
`AllocationsTest` now refuses any new class that reads a stream whole, makes an arena of its own or uses the common pool. It cannot judge the size of an array.

## Test

`PassedReadsTest.anAnswerForWhichThereIsNoRoomIsRefusedUnread`.

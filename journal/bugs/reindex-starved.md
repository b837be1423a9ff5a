# A new field never came while large `patch_where`s kept coming

Found by the model tester of writes.

## How it showed

One client set a keyword for one seller after another. An added field was not in force after 75 s, and came 10 s after the client stopped.

## Cause

A large `patch_where` is indexed ahead, and that build made no edition for the next schema. Each commit so added a segment that had to be rewritten, faster than they were.

## Fix

The build makes both editions, as every other flush does. It makes the second from the first's runs, afterwards, so the heap holds no more than before.

The commit lays overlays on that segment, for listings that changed during the build. With a second edition those must obey the same rule as any other overlay, or a patch of the new field would be missed.

## Test

`BulkReindexTest` fails without the fix.

## Cost

While a schema waits, such a batch indexes twice and reserves twice the disk. It spares the rewrite that did the same work. Speed was not measured.

# Files of a `patch_where` that was given up filled the other nodes

Found by the model tester of writes.

## How it showed

A `patch_where` whose listings kept changing was built three times and refused. The primary had 125 MB of segments, and each other node 1,093 MB more, one file for each build.
On equal disks the standbys filled, and no write committed.

## Cause

Only the primary knew that a file was given up. A node that had copied it kept it for ten minutes. The same went for a merge that was outdated after its copy, and there the primary kept it too.

## Fix

The primary offers a file until its record is committed or it is given up. A replica deletes one whose offer has ended, once it is level with that moment by 2 s and no record has named it (`Spares`).
One that is short of disk deletes at once all that is not on offer, half-copied files too. Deleting too soon costs only another copy.

It looks only at files that its present parent has offered. A relay offers what it holds, so going by "not on offer" would delete a large file at each change of parent.

## Tests

`BulkTest.theFileOfOneThatIsRefusedAfterItsCopyLeavesEveryNode` fails without the fix. `theFileOfOneThatIsSlowToCommitIsCopiedOnce` guards the other side.

## Cost and what is left

An older primary ends an offer before its record is logged, so this starts when the log format has risen to 3. A file that is given up just as a node changes its parent still stays for ten minutes, unless the disk gets short.
Speed was not measured.

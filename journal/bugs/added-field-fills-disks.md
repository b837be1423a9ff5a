# Adding a field on disks over half full stopped all writes

Found by the model tester of the operator's tools.

## How it showed

`schema add` was accepted on disks that were 53 to 63% full. Its rewrites used up the room and stood still, and only deletes were taken until somebody cancelled it.
A re-index that made a long stored member a text did the same on disks that were 41% full.

## Cause

Only a re-index checked the room, and that check takes the new index to be as large as the old.

## Fix

Every new next schema is checked. If its editions leave the disk short for 5 s all the same, the primary gives the change up and logs an error.

Making the rewrites wait for room would not have been enough. Every flush and merge makes both editions too, so a catalogue that is being replaced doubles without them.

## Tests

`SmallDiskTest.aFieldIsNotAddedIfItsIndexWouldFillTheDisk` and `aFieldWhoseIndexProvesTooLargeIsGivenUp` fail without the fix.
The tester's script takes the refusal of `schema add` for "could not run"; the refusal is what it expects. The second case was shown mended only in the simulator.

## Cost

In the second case writes get `unavailable` for those 5 s and until a rewrite has freed room, and the work done is lost. Nothing changes in formats or speed.

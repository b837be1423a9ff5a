# A change of the schema filled a replica's disk

Found by a model tester of the operator's tools, on 0.6.0.

## How it showed

Four nodes had large disks, and a replica's was under 60% full. `schema add` was taken and exited with 0. The replica filled up, and refused nearly every read of the next minute.

## Cause

A leader judged the room for a second edition by its own disk and its roomiest standby's. It heard nothing of the others.

## Fix

Each heartbeat up the relay tree names the serving node below it with the smallest disk. A group's nodes hold the same, so one number does for a subtree.
The leader judges that node as it does itself, but for the scratch file, and a builder passes the tighter of the two on to the primary. The refusal names the node.

A node that does not serve is not counted, so stopping it lets the change go ahead, and no flag is needed.

## What is left

The member is sent only once the formats have risen. A replica whose disk fills from some other cause during a change does not get that change given up.

## Test

`ReindexTest.soItIsIfAnyServingNodeHasNoneUntilThatIsStopped`, with one partition and with two.

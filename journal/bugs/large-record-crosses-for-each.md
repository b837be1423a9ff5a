# A large record crossed to a far zone once for each node

Found by the model tester that tried to break [the shipping of records in pieces](large-record-never-ships.md), whose first script had only one far node.

## How it showed

With three far nodes behind 20 Mbit/s, 34 to 64 MB crossed for a record of 15 MB, and the whole zone refused reads for up to 17 s.

## Cause

A relay passes a record on when it is whole, and is behind until then. Its children took that for illness and moved to near parents, over the same link.

## Fix

A far node says in its pulses that pieces of a record of 2 MiB or more are coming, to it or to its own relay. Its far children stay while it does, and for 2 s more.

## Test

`ZonesTest.aLargeRecordCrossesOnceThoughItLeavesTheZoneBehind` fails without the fix.
In one run of the script 21 MB crossed for the record of 15, and the zone refused reads for 2.6 s.

## Cost

A pulse has one more member, which older releases ignore. If only the relay's own link is slow, its children wait for such a record with it. The zone still refuses reads if one crossing takes longer than `--max-lag`.

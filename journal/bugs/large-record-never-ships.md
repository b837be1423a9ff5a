# A large record was sent again for ever

Found by two model testers, of replication and of stress, with real processes on throttled links.

## How it showed

One valid batch whose record needed over 10 s on the link never committed, and nor did anything after it. The primary sent 1,037 MiB in 96 s for
a record of 80 MB. After a restart of all nodes there was no primary. A far zone gave a record 0.5 s, and 171 to 227 MB crossed for one of 12 or 24.

## Cause

A record was one message, and only a whole message counted as a sign of life. Four waits then took a busy link for a dead one: 0.5 s for an overtaken append,
2 s before a parent is shunned, 4 s for a claim, and 10 s for a stream. Each new subscription threw away the copy in flight, and its own queued behind that.

## Fix

- A record of over 64 KiB travels in pieces, which are acknowledged and count as progress. The parent reads them from its log one at a time, with a running checksum.
- The child keeps the leading bytes outside the subscription (`Assembly`), so another stream, parent or epoch goes on from there. A record that its log has already is
  acknowledged at the first piece, which matters after a takeover, when every stream starts again at the commit point.
- A stream's window starts at 256 KiB. Otherwise each new one would begin with 8 MiB that the child has already.
- Appends of an earlier stream count as hearing the parent. That livelock needed no large record: 8 MiB of small ones at 5 Mbit/s would do, by the code.
- A far child waits up to 4 s for an overtaken append while others keep coming. It also subscribes again when its zone is found far, which it had not.

The child asks for pieces in its `Follow`, so this does not wait for the formats to rise. They could not: raising them is a record, behind the stuck one.

## Tests

`sim.scenario.LargeRecordTest`. Without the fix six of its seven cases fail because the record never arrives or crosses many times; the seventh only checks that pieces resume.
The three scripts hold: 25 MB crossed to the far zone for a record of 24, and no read was refused.
A cluster that the last release had left stuck, with or without a restart of all nodes, took writes again within seconds of being upgraded one node at a time.

## What was wrong at first

- With pieces alone, the far node in the simulator went from parent to parent every 3 s, since it trailed each without gaining, and lost a window each time.
  The time that one record takes is now no mark against a link, if the record will be whole within 30 s.
- Counting bytes in the transport was the smaller change, and was not taken: it does not know a frame's sender until the frame is whole, and nothing could resume.

## Cost and what is left

A busy log has about ten messages and acknowledgements where it had one. The effect on speed was not measured. A far child may take 4 s, not 0.5, to notice an append that was
lost from a stream of over 128 KiB/s.

Writes behind a large record still wait for it, and get `outcome_unknown` after 10 s. A node still holds a whole record, of at most 255 MiB, to apply it.
Between a new node and one of an older release a record travels whole. A file's chunk is 512 KiB, so a claimant that must fetch a file needs about 1 Mbit/s.

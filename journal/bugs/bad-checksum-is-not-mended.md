# bad-checksum-is-not-mended

**Found by** a model, working as a tester.

**How it showed.** Three stopped nodes each got a bad bit in the checksum of a different record. Each needed a sound copy for good, though both peers had one. A bad bit in the magic number of the last record made a node ask for `checkpoint`.

**Cause.** A record is asked for by its checksum, which was taken from the damaged trailer. And the trailer belongs to no piece, so with a bad magic number nothing seemed damaged.

**Fix.** There are two parts.

- Recovery writes a synced record's trailer again if its content has the stored checksum, or all of that but one byte. Other content passes once in four million, and the parts inside a record have checksums of their own.
  It leaves an unsynced one alone: a write that was refused for lack of room may lack just its trailer.
- If no peer knows a damaged record by its checksum, the node asks for the checksum by the record's id, as it does for a gap. The next record gives that id, or else the record's own first bytes.

Asking by id first would need a wholly sound copy, where two damaged ones now repair each other. Asking alone fails if the same trailer is damaged on every node.

**Tests.** `RecoveryTest.everyByteAroundTheRecordsIsMendedWithoutAPeer`. In `DamagedFramingTest`, `theTrailerOfOneRecordIsMendedOnEveryNode` and `aRecordIsFetchedThoughItsChecksumIsLost`.

# One flipped bit in a frame made a node give up its log

**Only partly fixed:** flipped bits are mended, but a whole sector lost on each of two nodes still needs `recover`.

**Found by** the stress tester, a model. One bit in a frame on each of two nodes made both start empty, and the cluster waited though the third was whole.

**Cause.** A frame holds its record's length, and belongs to no piece that a peer could supply. Without it, recovery could not find the record.

**Fix.** The record needs no frame to be found: it ends with the checksum of all before it. Where a frame is bad and a record seems to follow, the node searches for that trailer in one pass, and
writes the frame again. It needs no peer. If the record is damaged too, the node keeps the records before it and reports another disk id, as for [a lost file](bug-lost-log-file-unseen.md).

**Tests.** `RecoveryTest.aDamagedFrameIsMendedFromItsRecord` and `aRecordThatIsLostWithItsFrameChangesTheDiskIdAndCostsNoEarlierRecord`. Both failed before.

**Cost.** After a torn write, a start reads the rest of that log file once. Not measured.

**Left.** If two nodes each lose a whole sector of frames and records, the cluster still waits, and `recover` then loses nothing. Fetching records by position alone would need a new message, and a
way to know that they are the right ones.

# One flipped bit in a frame made a node give up its log

**Found by** the stress tester, a model. One bit in a frame on each of two nodes made both start empty, and the cluster waited though the third was whole.

**Cause.** A frame holds its record's length, and belongs to no piece that a peer could supply. Without it, recovery could not find the record.

**Fix.** The record needs no frame to be found: it ends with the checksum of all before it. Where a frame is bad and a record seems to follow, the node searches for that trailer in one pass, and
writes the frame again. It needs no peer.

A lost sector takes records with their frames, and the trailer of the one before. A peer is asked for a piece by length and checksum, so none of those could be fetched. The node therefore searches on for the next sound
record, whose frame fits only its own place. That record names its predecessor, and any log with that id has the same records before it. So the node asks for their lengths and checksums under that id (`Gap`), checks that they fill
the gap exactly, and writes the frames. They are then ordinary damaged records. The request is an `AskChunk` under a new kind of name, which an earlier release answers as missing.

The other way was to let such a node testify how far its log had gone, and count it as a witness if another log reached as far. That changes the rules of evidence, and still loses the later records when only the damaged nodes have them.

**A bug in this fix.** A later tester, a model, zeroed a file's first sector, which also holds the synced mark. Writing the frames removed the only sign of the loss, the still empty records passed for a torn tail, and
10 of 30 acknowledged writes were gone. The scenario for that sector had missed it, since its third node had every write. A lost header is therefore written first, with the file's last sound record as its mark.
`LostSectorTest.aFirstSectorThatTookTheSyncedMark…` failed before.

**Tests.** `RecoveryTest.aDamagedFrameIsMendedFromItsRecord`, and `LostSectorTest`, of which six cases of seven failed before. An older test expected a node to cut its log at such a record. It does so only
for the last one, and a second test shows an earlier one being asked for, and given up.

**Cost.** After a torn write or at a gap, a start reads the rest of that log file once. Not measured.

**Left.** If the loss reaches the end of a file, nothing says which records were there. The node keeps those before, and reports another disk id, as for [a lost file](lost-log-file-unseen.md). A gap among records that
the checkpoint has passed is fetched like any other, though it could be skipped, and cannot be given up.

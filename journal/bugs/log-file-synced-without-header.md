# Two power cuts made a torn tail look like damage

**Found by** the simulator, in `cluster` seed 7795: "n2 lost 1:5, which it had synced". The node had a sound disk, and waited for a repair.

**Cause.** A power cut kept some records of a new log file, and not its header. Recovery synced the file, noted it as synced, and only then wrote a header, which a second cut lost. In a synced file without a header any record may have been synced, so the old torn tail counted as damage.

**Fix.** Recovery gives such a file the header that it was created with, before the first sync.

**Test.** `TornLogFileTest` fails without the fix. At first only the seed was kept, and after later changes it passed without the fix.

**Cost.** One write of 20 bytes, in that case alone.

## The same, on a full disk

**Found by** the simulator, in `partitions` seeds 2104 and 2641, with the same words. They failed a whole run of CI.

**Cause.** A file that was begun on a full disk got no header, which was thought harmless as it had no record. When room came, it took a record, and the frame of a second that did not fit. The sync kept both. The header was written only after it, and a power cut lost that.

**Fix.** A file takes no record until its header has been written. The first fix had mended one of the two ways to a file without a header, and had not looked for the other.

**Test.** `FullDiskTest.aLogFileBegunWithoutRoomTellsATornRecordFromDamage` failed before the fix. Both seeds pass.

**Wrong guess.** The new fault of flapping links and the identity file's third version were suspected. They had only led the seeds elsewhere.

## The same, with a header that was torn twice

**Found by** the simulator, in `cluster` seed 101847 on `a205a3c2`: "n7 lost 1:4, which it had synced".

**Cause.** A power cut tore the header between the marks 2 and 3. Recovery rightly read it as 3, since the position still had some of its checksum. It then wrote the mark 4 over the torn one, and a second cut kept only the position.
That had no byte of its checksum, so any record might have been synced, and the first cut's torn tail counted as damage. The node waited for a repair. Nothing was lost, but a sound node could not vote.

**Fix.** Recovery writes the mark that it has presumed, and syncs that, before any other. Tearing this write only brings the header nearer to the same mark. So at most two marks are ever mixed.

**Test.** `TornLogFileTest.norIsOneWhoseHeaderWasTornByBoth` failed before the fix.

**Left.** One cut that tears both the position, where it carries into its second byte, and the checksum would still make the node wait. A disk that writes a sector whole can do neither.

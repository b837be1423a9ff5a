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

# Two power cuts made a torn tail look like damage

**Found by** the simulator, in `cluster` seed 7795: "n2 lost 1:5, which it had synced". The node had a sound disk, and waited for a repair.

**Cause.** A power cut kept some records of a new log file, and not its header. Recovery synced the file, noted it as synced, and only then wrote a header, which a second cut lost. In a synced file without a header any record may have been synced, so the old torn tail counted as damage.

**Fix.** Recovery gives such a file the header that it was created with, before the first sync.

**Test.** The seed is in `FoundBySimulationTest`. It has no script yet, so later changes may lead it elsewhere.

**Cost.** One write of 20 bytes, in that case alone.

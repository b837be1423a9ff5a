# A nearly full node joined the group and was dropped again

**Found by** `SmallDiskTest.whenAllAreFullTheGroupStaysAsItIs`, after other fixes had changed its run.

**How it showed.** With all disks full and no writes, a third standby was listed, and dropped 10 s later.

**Cause.** One report of enough room ended a child's shortage. The likely source of that report is that the child and the primary measure at different moments.

**Fix.** A shortage ends once the room has lasted a second. The test is unchanged.

**Cost.** A node that has got room can become a standby a second later.

# A partition ignored the backup's file that would have mended it

**Found by** a model that tested restores.

**How it showed.** All of a partition's nodes had lost a segment. The operator copied in `p0-segment-1-42.854c9bc4`, as the manual says, and the cluster stayed down.

**Cause.** The node looked for the name without its partition's prefix.

**Fix.** It asks the code that names a backup's files. Another partition's namesake is not looked at.

**Test.** `JointBackupTest.aPartitionIsRepairedByAFileUnderTheNameThatItHasInTheBackup`.

**Cost.** A file whose prefix was taken off is no longer found.

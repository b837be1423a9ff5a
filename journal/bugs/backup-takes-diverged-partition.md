# A backup took a partition from a lost history

**Found by** a model, working as a tester. All nodes but one of a partition returned with older disks. The backup then had half of a lost batch and lacked half of a later one, or could not be restored. `take` and `verify` exited with 0.

**Cause.** A partition's node was asked for a round by its number, and a lost history has rounds of the same numbers.

**Fix.** A partition's image is taken only if its token is that of the primary's. Otherwise the next node is asked. That also covers nodes of 0.4.0, which asking only serving nodes would not.
`take`, `verify` and `restore` check each image's seq, for backups that were made before.

**Test.** `JointBackupTest.aNodeThatKeepsALostHistoryIsPassedOver` counts a lost listing without it. `MixedUpBackupTest` has the check of seqs. The script holds, with and without `jump`.

**Cost.** None. An old backup whose lost history has the same seq as well is not noticed.

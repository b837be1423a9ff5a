# three-of-four-is-not-enough

**Found by** a model, working as a tester. The manual said that any three of four nodes take over after a power cut. The three standbys waited for the primary.

**Cause.** The sentence had outlived a fix, which let two restarted members speak for a third only if one was the primary.

**Why the sentence changed, and not the cluster.** Three restarted standbys cannot tell a plain power cut from one after which two of them have old disks, and the primary the last copy of a write.
`GroupOfFourTest.twoOldStandbysLoseNothing` loses that write as soon as they go on. [The same holds](old-disks-lose-write.md) of the primary with two standbys, so that exception is gone too.
The group now waits for all four, the manual says so, and the waiting nodes' log line names `tessera recover`.

**Tests.** `GroupOfFourTest.afterAPowerCutTheOthersWaitUntilAStandbyIsGivenUp` and `afterAPowerCutTheStandbysWaitUntilThePrimaryIsGivenUp`: the cluster names the missing node, and a recovery without it keeps every write.

**The two runs.** In the first, the power fails and the primary is lost for good. In the second, the primary and two standbys have acknowledged one more write, those standbys return with disks from before it, and the primary is only slow to boot.
The three disks are the same in both, and so is the record, if the write came after the coordinators last heard of a commit. A rule that goes on in the first loses, in the second, a write that a sound disk holds.

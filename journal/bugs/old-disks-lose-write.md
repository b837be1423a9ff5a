# old-disks-lose-write

**Found by** a model, working as a tester, who looked for the fewest old disks that lose a write. One standby missed the write, and then the power failed.

| case | disks | happened |
| --- | --- | --- |
| Four nodes | The primary's and a standby's are old. The third holder is sound, and starts late. | The others went on without the write, and the holder erased it. |
| Three nodes | The primary's is empty, and the holding standby's old. | The write was lost, and its seq was issued again, so `at` gave other listings. |

## Four nodes: fixed

**Cause.** Two restarted members were evidence for a commit set of three, if one was the primary.

**Fix.** That rule is gone. A commit set with no unbroken member must answer whole, as in a group of three. A write is now lost only if every copy that its commit needed is destroyed.

| option | verdict |
| --- | --- |
| Go on, jump seq, and let the late node keep the write | The clients have still lost a write that a sound disk holds, and two histories cannot be merged. |
| Wait some minutes for the last member | It moves the loss to a slower boot. |
| Wait for it | Taken. |

**Cost.** After a power cut a group of four waits for all four, where a standby could stay away. `recover` goes on without it at once, since the old primary answers, and loses nothing unless a disk is old.

## Three nodes: the loss cannot be prevented, and is now reported

No copy of the write exists, so no rule can bring it back. The three disks are byte for byte those of a cluster that lost its primary's disk just before the write. We considered waiting for an operator whenever a restarted
commit set has an empty disk. But no node is left to wait for, so the operator could only agree, and one dead disk after a power cut would stop every cluster.

**Seq jumps.** A candidate is *in doubt* if a commit set has no unbroken member, and one of them has lost its disk, or the old primary lacks a record that is known to be committed. It then claims again, with the leap of a forced recovery,
and [seq follows the epoch](../seqs-after-a-loss.md). The roster's `forcedSince` carries the doubt to later claims, so that a takeover which fails neither forgets it nor leaps again. No format changed, and 0.4.0 replays the record.
With partitions the first round jumps. A test showed that an `at` in that gap got `invalid_request`, after `recover` too. It now gets `write_lost`.

We did not jump after every restart, though any of them could hide old disks. Each `cluster up` would then leave a gap of 10^13, and 2^53 allows 900 of those. A smaller leap would still break the promise of no gap for every user.

**A node that returns keeps the write.** It already did if it knew the record to be committed. But a restarted node never knows that of its last record, and dropped it as an ordinary tail, or installed a copy over it.
It now names that write when it subscribes, and a parent declines if an epoch in doubt has taken its place. The node serves nothing, and its `trouble` says why.

**Cost.** One more claim, and a gap in seq, when a restarted commit set has lost a disk, even if no write is lost. A node outside the group that missed such a takeover, and has a write that was never committed, must be emptied by an operator.

**What the simulator found.** In one seed the coordinators' record went back past such a leap. The nodes took their own directories for another cluster's, and never joined. A leap that no operator has forced is now familiar.

Two partitioned seeds in 3,520 found a livelock of my making. A node weighing its turn left out any log that had opened a leaping epoch, as it would a failed salvage. So the empty node of a pair thought its own log the best, and deposed the other
each time that it began to lead. I had seen that filter, and wrongly guessed that the leader's headway would hold the other back. Only a salvaged log is left out now.

## What is left

A second review, by another model, agreed that the write cannot be saved: its bytes are nowhere. It did not agree that old disks must look like a plain restart, since the coordinators can [keep a recent commit](../commits-at-the-coordinators.md).
Seqs are now issued again only if all the lost writes came after the last commit that they were told of: in the last second, or while they were out of reach. Tokens still get `write_lost`.

**Tests.** `LastCopyScenario.anOldPrimaryAndAnOldStandbyWaitForTheThirdHolder` loses the write under `RESTARTED_PRIMARY_AND_STANDBY_SUFFICE`, the old rule. `LastCopyTest` and `LastCopyOfARoundTest` have the seqs and the returning node, with
the weakenings `NO_DOUBT_FOR_A_LOST_DISK`, `NO_DOUBT_FOR_AN_OLD_PRIMARY`, `DOUBT_AFTER_EVERY_RESTART` and `DOUBTED_TAIL_IS_DROPPED`. The random runs have `OLD_GROUP`, and now leave a commit set just one intact disk, whoever's it is.

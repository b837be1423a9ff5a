# A builder on an old disk hid a round from a recovery

**Found by** Spin, in `experiments/recovery.pml`, and then shown in the simulator. It was not tried on real processes.

**How it showed.** The primary's group was being recovered without a round. A partition's standbys answered the poll, and a late delivery then had them log that round.
The builder committed it, returned on an old disk, and answered too. The recovery succeeded, beside a partition with half of a batch that was given up.

**Cause.** A standby's answer was taken as final, though its log can grow until its builder has promised or died.

**Fix.** The partitions are asked twice. After the first poll the listed builder's run has promised or is dead, so the second sees all that it committed.

**The same kind.** Asking twice left an error in the model: a builder promises, returns on an old disk, takes over again, and takes the late delivery.
So a delivery now names the builder's epoch for which it is meant. A primary sends only under its lease, which ends before the poll, so no later builder takes one, whatever it has forgotten.

| option | verdict |
| --- | --- |
| Ask the builder first, and then the standbys | As safe, but needs a rule for a group whose place is claimed. |
| Pass the promise on in the roster, or in the primary's agreement | Reasoned only. A listing that is on its way during the poll carries none. |

**The model was wrong twice.** It listed a group before any standby had the adopted log, which `Standbys.isReady` forbids. And it still called a round committed after a forced takeover of the partition had given it up.

**Tests.** `GroupRecoveryTest.aBuilderThatReturnsOnAnOldDiskDuringThePollHidesNoRound` and `aBuilderThatHasForgottenItsPromiseTakesNoLateRound` failed without the fixes, and each has a weakening.
The second poll moved the timing of that class's other tests. One read a builder's store 20 ms after an acknowledgement, and met a slow message. It now waits for the partitions to reach that seq.

**Cost.** Such a recovery takes 0.2 to 4 s longer, and a delivery has one more field. A primary of 0.4.0 names no epoch, so its late rounds are still kept out only by the promise.

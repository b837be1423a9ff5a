# On a hung disk searches never ended

**Found by** the stress tester, a model.

**How it showed.** A replica's stored listings were on a disk that hung. None of 60 searches had an answer in 35 s, and the node stayed ready.

**Cause.** The deadline was tested only at the checkpoints of long searches, which a thread that waits for the disk never reaches. Nothing told `Fitness` of such threads.

**Fix.** Every read that leaves its event loop is watched by `Deadlines`. At the deadline, or when the client goes, it is answered from the loop and taken out of its queue. A thread that
already has it keeps the pin until it returns, since it may be reading the snapshot. If that takes 3 s, the node is strained, and leaves the rotation while most others are fit.

A timer is no use on a loop that is itself waiting, and reading the code showed that loops did: for a page or a listing too large for gaps, and for `exists` on a text field.
On a loop, reading a cold listing throws, and the read starts again among the threads for the disk.

**Tests.** `ColdHitsTest.onAHungDiskASearchIsShedAtItsDeadlineAndTheNodeKnows` has five kinds of search, and all timed out before. So did
`SearchSchedulingTest.aQueuedSearchIsAnsweredAtItsDeadlineAndGivesUpItsPlace`. `RotationTest.aNodeWhoseReadsHangStaysOutUntilTheyEnd` covers readiness.
In the tester's script all 60 were answered, and the node became unready.

**Cost.** A timer for each read that leaves its loop, and a second try for large cold pages. Not measured.

**Left.** A mapped page that was believed to be in memory can still stop a loop. An export has no deadline, so on a hung disk it stalls until its client gives up.

# Settles of large batches ended the primary

**Found** by a model that tested 0.4.0. 200 keys, each with 2.5 MB of `missing`, were settled while the standbys stood still for a second.

**Cause.** A look-up of a key always decoded its whole receipt, and nothing counted that. A settle has no body to be charged by. A short batch that reused such a key did the same.

**Fix.**

- Every look-up takes a `ListPolicy`. A batch gets the lists only if it is a repeat, whose lines have been charged.
- A settle is charged to the heap's pool before its lists are read, and gets `overloaded` without room. The loop reads some 4 MiB of them in one turn.
- A node has eight settles under way, until their answers are encoded (`SettleLimiter`). That bounds the event loops' queues, and keeps the link from the primary under the 64 MiB past which it drops messages. Others wait for up to 2 s.

**Rejected on paper.** The primary's account alone ends where it hands the answer on. Pacing answers by a timer would suit no link's speed.

**Tests.** `HeapPoolTest.aLongAnswerIsSettledOnlyWhileTheHeapHasRoom`, `SkippedLinesTest.aLongAnswerIsNotReadForAnotherBodyWithItsKey` and `WritesTest.fewSettlesAreUnderWayAtOnceAndTheOthersWaitBriefly`.

**Cost.** A node settles eight keys for each commit. Of the script's 200 settles at once, about 125 got `overloaded`.

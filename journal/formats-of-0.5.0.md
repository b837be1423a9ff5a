# Raising the formats once, before any fix

Five fixes were begun at once, and most needed a new message or record. Each format may rise only once between releases, so log 5 and wire 4 were declared first, with nothing in them.
The fixtures of 0.4.0 were frozen from its own build, with a cluster of two partitions among them.

**Choice.** The gates for 0.3.0 could have been renamed and kept. They were deleted, since only 0.4.0 must run beside this release, and the first primary raises an older log to format 4 in its second record.
That took out groups held at three, the refusals of settling, floors and points, the asking of a peer what it reads, and the cursors shared with 0.3.0 (`PreviousMatching`).

**Kept,** because they describe stored data and not a running node: a log of format 3 cannot show that its group is the newest, and a roster without `leased` has a primary without a lease.
The simulator can no longer make either, so their scenarios became `LostRecordIT.aGroupThatAnEarlierReleaseMayHavePassedUnfencedDoesNotGoOn`, on the real 0.3.0, and `FencedNodesTest`.

**A test that changed.** `GroupOfFourTest`'s rolling upgrade ran on a group of three beside a replica. As a group of four it stopped the third node 90 ms after the second had started, before it had heard of the first two's new runs, and that node left as a member.
The manual says to wait for `can_fail_over`, and that loop now does. The second loop, which does not wait, is as it was.

**Found on the way:** [the formats rose before the partitions were upgraded](bugs/formats-ignore-partitions.md).

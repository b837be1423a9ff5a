# A batch that was larger than the free space filled the disks for good

**Found by** the model tester of the core.

**How it showed.** Three disks had 16 MiB free, and a batch of 22 MB came. It was refused, but the primary's disk stayed full, and the repeat filled its successor's. If only the standbys lacked the room, no later write committed.

**Cause.** Nothing compared a record with the room. A failed append keeps the blocks that it got, and a record that no standby can take is never dropped.

**Fix.** `Tail` judges each commit before it writes it, against the room here and on the roomier standby. One of puts or patches must leave a quarter of the margin, and one of deletes must fit.

**Wrong guess.** Asking for the whole margin looked safer. But a steady feed would then be refused just before the disk counts as short, and only a short disk is tidied.

**Tests.** `FullDiskTest.aRecordThatIsLargerThanTheRoomIsNotBegun` failed before in its two cases with standbys. Its disk keeps nothing of a failed write, so the other two passed. The tester's script holds in both forms.

**Cost.** A batch is refused if it needs room that a running merge has reserved. Served time goes on while such a batch is refused, since smaller ones are taken.

**Left.** An append can still meet the end of the disk, if something else has just taken the room or a quota has not been learnt. It then keeps its blocks.

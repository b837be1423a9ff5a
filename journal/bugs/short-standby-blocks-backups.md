# One standby that was short of disk failed every backup

**Found by** a model that tested real processes.

**How it showed.** With partitions, `take` failed through nodes that had room, though each partition had two sound nodes.

**Cause.** The short node said that it held its image, and let go of it at once. So no other was asked, and the next try asked the same node first.

**Fix.** It refuses to begin, and the next node is asked.

**Test.** `JointBackupTest.aNodeThatIsShortOfDiskIsPassedOver` failed without it. In the tester's script `take` worked through all seven nodes with room.

**Cost.** None is known.

# A key that a full disk could not settle stopped a client's deletes

**Found by** a model that tried other testers' leads on the programs of 0.4.0.

**How it showed.** On a full disk on which thousands of keys had been settled, one unanswered put kept the Java client from sending the deletes that would free it.

**Cause.** The client sent nothing until the key was settled, and settling takes room.

**Fix.** If the primary says that its disk is full, the client waits until 5 s past the write's deadline, and goes on. No try can start after that, and writes take effect in the order in which they start. From then on, `repeat()` only settles.

**Test.** `UnsettledWritesTest.aFullDiskHoldsWritesOnlyUntilNoTryCanStartAndTheOldOneIsNotSentAgain`.

A larger share of the disk for settling was not built: any bound can be reached, and with none, settling would use up the deletes' room.

**Cost.** On such a disk the order rests on `Tessera-Clock-Deadline`, so a proxy must not strip that.

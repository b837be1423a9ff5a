# A failover just after a handover held a write for 5 s

`loss-after-handover-is-slow`. **Found by** a model tester of faults. If the new primary was paused within 8 s of a handover, a write on its way was answered after 4.9 s and not 2.1 s.

**Cause.** A primary that has handed over is sure to answer, so `Writes` gives it 3 s. It remembered when there had been a handover, but not by whom, and gave the successor the same.

**Fix.** It remembers who. In the tester's script that write is answered 0.1 s after writes resume.

**Test.** `HandoverTest.aSuccessorThatIsLostIsNotAwaitedAsItsPredecessorWas`, which fails without the fix.

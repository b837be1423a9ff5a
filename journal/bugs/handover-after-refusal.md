# A handover that had failed happened later

**Found by** a second tester of the operator's tools, a model. The successor stood still for 16 s, woke as a plain replica, and deposed the healthy primary.

**Cause.** It obeyed a request to succeed of any age, if the epoch was the same.

**Fix.** It claims only if the record, which it reads anyway, still lists it. The primary drops a silent standby after 2.5 s, well before it gives up the handover.

**Test.** `HandoverTest.aSuccessorThatWakesAfterItWasDroppedDeposesNobody`. **Cost.** None. **Left.** In a cluster of two the only standby is never dropped, so it still takes over late.

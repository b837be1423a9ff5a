# A scenario expected a write to show without its token

**Found by** a whole run of the tests. `GroupRecoveryTest.aStaleNodeDoesNotSpeakForItsPartition` failed with its own seed, and passed with 29 others.

**Cause.** The test was wrong. It read a builder's newest snapshot 20 ms after the acknowledgement. A builder publishes a round only once it has committed its record, and the simulator may draw a slower sync than that. Only a read with the token is promised the write.

**Fix.** It reads at each builder with the token, which must succeed within 100 ms, and then requires the same stocks.

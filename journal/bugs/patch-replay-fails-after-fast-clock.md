# A replay of patches failed after one fast timestamp

**Found by** a model working as a tester, in 2 runs of 2. It came with [the check for reused offsets](sink-drops-after-kafka-goes-back.md).

**How it showed.** One patch had a clock 5 s fast, and the next, of another field, a right one. The replay failed with "its log has gone back", though Kafka had lost nothing.

**Cause.** That check relies on a later record being raised to an earlier one's time. A patch raises only the fields that it names, but was compared with all.

**Fix.** A patch that may have come before, since it loses or ties in a field that it names, is compared with just those fields.
Doing so for every patch would have been simpler. But a new patch at a reused offset would then no longer show that the index has a lost patch of another field.

**Tests.** `OriginsTest.aFastClocksPatchComesAgainBesideALaterOneOfAnotherField` failed without it. `aNewPatchOfAnyFieldIsRefusedThatWasSentAfterALaterOffsetWasRead` guards what is still refused.

**Cost and limits.** A feed's patch is decoded once more. A fast clock's record that was filtered out or rejected at first, and gets through in a replay, still looks like a reused offset and fails the task.

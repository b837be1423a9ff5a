# A replay with a raised base failed after a delete and a fast timestamp

**Found by** a model working as a tester.

**How it showed.** A key had a tombstone, a patch whose clock was 5 s fast, and a later patch of that field. A replay with a raised `version.base` failed with "its log has gone back", though Kafka had lost nothing.

**Cause.** The later patch had been raised to the fast one's time, which is how the fast one is known when it comes again. The replayed tombstone had the higher version, so the field was raised above it, and took its earlier time.

**Fix.** `Origin.raisedAbove` never lowers a time.

**Test.** `OriginsTest.aReplayedDeleteWithAHigherBaseKeepsTheTimeThatALaterPatchWasRaisedTo` failed without it. The tester's script passes.

**Cost.** None.

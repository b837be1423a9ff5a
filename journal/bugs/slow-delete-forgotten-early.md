# The deletes of a slow write by filter were forgotten early

**Found by** the model tester of the last fixes, in 2 runs of 2.

**How it showed.** With `--keep-deletes 10s`, a `delete_where` of 3M listings was worked out on one core. Older puts revived its listings 6.6 and 8.1 s after the acknowledgement.

**Cause.** Such a write dates its deletes ahead, and served time must not pass that date until it is logged. `823ea9f7` rewrote `EpochWriter.tick` and dropped the bound. Its message and its journal give no reason, and
`BulkWriter.latestMillis` stayed without a caller, so it looks like a slip. No test noticed.

The same mistake was in every flush: it dates its deletes when it starts, and the time ran on however long it took.

**Fix.** The bound is back. And a tick counts only if the writer has been between flushes since the last, so a flush can use up two ticks at most.

**Test.** `VersionsTest.theTimeThatADeleteTakesDoesNotCount` holds up a draft, a short write by filter and a plain delete for 30 s. All three failed before. In the tester's script the first listing came back after 11.2 s.

**Cost.** While flushes take over 250 ms each, deletes and keys are kept longer than their time. Not measured.

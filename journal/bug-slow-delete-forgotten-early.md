# The deletes of a slow write by filter are forgotten early

**Open. Found by** the model tester of the last fixes, in 2 runs of 2.

**How it shows.** With `--keep-deletes 10s`, a `delete_where` of 3M listings was worked out on one core. Older puts revived its listings 6.6 and 8.1 s after the acknowledgement.

**Cause.** Such a write dates its deletes ahead, and served time must not pass that date until it is logged. `823ea9f7` rewrote `EpochWriter.tick` and dropped the bound, so `BulkWriter.latestMillis` has no caller. No test noticed.

**To try.** Put the bound back, with a test. It was found too late for the full tests to run on a fix.

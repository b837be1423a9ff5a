# A plain delete raised the version of every field

**Open. Found by** the model tester of the last fixes, in 3 runs of 3. [The fix for deletes that freed nothing](bug-deletes-of-patched-free-nothing.md) caused it.

**How it shows.** Absent listings hold a quarter of the disk. A listing has a put of version 1 and a long description of version 100. It is deleted and put again, without versions. A price of version 2 is then `stale`.

**Cause.** To drop the held values, `Versioning` gives the delete the newest patch's version, which covers every field.

**To try.** Keep each field's version and drop only its value, and decide what an older put then gets for that field. The oracle must learn the rule too. It was found too late for the full tests to run on a fix.

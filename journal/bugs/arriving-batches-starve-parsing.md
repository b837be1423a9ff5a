# Large batches refused each other for as long as they were repeated

**Found by** a tester of the fixes, a model. [The ledger of heap](heap-outside-budgets.md) had caused it, and it was never released.

**How it showed.** 24 sellers each sent 16 MiB through eight replicas, with heaps of 1 GiB, and repeated it after each 429. One batch was taken in 50 s.

**Cause.** Frames that were still arriving held half of the ledger, so the batch that had arrived found no room part-way through its parsing, and came again as one of those frames.
The claim that a refusal passes once others have ended was true, but nothing made them end together.

**Fix.** The first batch that finds no room becomes the *senior*. Its parser waits, up to 4 s at a time, and no other large account gets what it may yet need. Only one waits, so there is no deadlock, and a parser is left for short batches.

**Tests.** `SeniorTest` covers the rule. The tester's script, which had shown the bug, had all 24 taken within 21 s; the build before the ledger took 19 s.

**Cost.** While a senior waits, other large requests get 429 sooner.

# One or two valid searches ended a node

**Found by** the stress tester and the guards tester, both models.

**How it showed.** 500 conditions of `exists` on a text field, over four listings of 1 MB, ended a node with `OutOfMemoryError`. So did two requests of 32 searches whose `q` was
10,000 of a character that folds into six. A retry ended the next node.

**Cause.** Each `exists` kept two buffers as large as a listing, in each segment. All 32 searches were parsed on the event loop and kept, in the queue too. Behind both: nothing
counted what a running search takes. Limits bounded each factor, such as conditions, segments and words, and nobody had multiplied them.

**Fix.**

- A search's text conditions share one reader. Cold listings take room only when they are read, a megabyte at a time.
- Only light searches are parsed on a loop. None stays parsed in a queue, and several are parsed one at a time.
- `SearchMemory` charges each search and export, at its checkpoints, for all that its thread has allocated. Together they are sure of a sixteenth of the heap.
  One that outgrows that goes on with a loan. It gets `overloaded` if a collection leaves the heap over half full and a sixteenth fuller than it has been during that read,
  or over seven eighths full. A read under 256 KiB is never charged.
- What idle threads keep for reuse is held softly.

**Other ways.**

| way | why not |
| --- | --- |
| Charge each kind of plan and table by hand | There are dozens, and this bug was one that nobody had thought of. |
| Refuse past a limit on allocation | Highlights, `distinct` and cold listings make much garbage. Valid searches would fail, depending on the JIT. |
| Refuse whenever the old generation is over half full | Promoted garbage can keep it so for a long time on a quiet node. Growth during the read tells the two apart. |
| Have an export plan afresh now and then, to forget its garbage | It would scan again every segment that has no match. So only its planning and its batches are metered. |

**Tests.** `IsolationTest.conditionsOnTextShareOneBufferAndCanBeCancelledAtEachListing` allocated 120 MB before. `SearchSchedulingTest.searchesThatSwellAreNeitherParsedOnTheLoopNorKeptParsed`
and `SearchMemoryTest`, which plays the collector, fail with their parts of the fix taken out. Both testers' scripts hold, and the two swelling requests are answered.

**Cost.** A search reads its thread's allocation counter once, and again every 0.1 ms. One that leaves its loop is parsed again, and those of a heavy list twice. Not measured.
A large read may be refused while writes fill the heap.

**What is not bounded exactly.** A loan shows only at the next collection, so the young generation can fill with it first.

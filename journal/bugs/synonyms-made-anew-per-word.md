# One search made its synonyms anew for each word

**Found by** a model tester of recent fixes to reads. It came with [the smaller table of synonyms](synonyms-fill-heap.md), and no release had it.

**How it showed.** Under five rules of 100 long phrases, a search for `x` 5,000 times ended a node with 1 GiB. 32 exports of such a query were cut for want of memory. Beside that, the first search under
950 kB of rules held an event loop for 1.4 s, and 32 exports with long queries held one for 3 s.

**Cause.** The table split each synonym into new strings at every occurrence in the query, and the search kept them all. That ran with no checkpoint, so [the meter](one-search-fills-heap.md) saw it too late.
The hash in a cursor built a string for each too.

**Fix.** A query's synonyms are given one at a time, share their words, and pass a checkpoint every 256. Nothing keeps the list: a search goes through them once to learn whether there are any, and again to add them to its terms.
A request that may be slow to parse, or that would be the first to read large rules, does so off the loops, exports included.

**Tests.** `IsolationTest.aPhraseThatIsRepeatedSharesItsSynonymsAndCanBeCancelled` allocated 540 MB between two checkpoints before. `ExportEndingsTest.aLongOneIsParsedOffTheLoop` failed too. No test shows the first reading of large rules.
Both of the tester's scripts hold.

**Cost.** A query that has synonyms looks them up twice. Not measured. While a node reads rules of over 10,000 characters, searches with words queue as heavy ones, and may be shed.

**A first try** shared the words and kept the list. The search was answered, but 27 of the 32 exports were still cut.

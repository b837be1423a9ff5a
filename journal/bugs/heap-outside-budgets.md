# Requests held heap that no budget counted

**Found by** the stress tester, a model. The six floods were known at 512 MiB, from [the limits](../limits.md).

**How it showed.** Some 22,000 searches that waited for a snapshot, and whose clients had gone, ended a node. Six floods at once, each within its limit, ended a primary with 1 GiB.

**Cause.** A wait was never cancelled, and kept its request after the connection had left the count. Long URLs and headers were bounded only by the connections, which could so hold half of the heap.
Running searches and exports had no budget.

**Fix, for reads.**

- A closed connection withdraws its read's wait, or takes it out of its queue. A request that goes on, as a write does, keeps its connection's place until it is answered.
- A head of over 2 KiB is counted from its first line, against a budget of its own. There is one connection for each 256 KiB of heap.
- The text of a read's arguments counts, as its values do.
- Searches and exports have [a budget](one-search-fills-heap.md), and the threads for the disk follow the heap.

**Tests.** In `BudgetsTest`: long heads, long text, a write that outlives its connection, and the sum of all that requests, caches and old snapshots may hold, which is under the heap from 512 MiB up. Each failed with
its part of the fix taken out. It and `FreshnessTest` also cover the withdrawal. Every test that uses `ServerFixture` ends by waiting for all budgets to be back at zero.
45,000 abandoned searches left the nodes up. The six floods held twice at 1 GiB, and twice at 512 MiB.

**Cost.** A heap under 2.5 GiB takes fewer connections, down to half. In a failover, writers that give up and connect again hold several places each, for some seconds.

## A primary's indexing

It was left out of that sum, and did not fit: a flush could take half of the heap, two parsers 80 MiB each, and forwarded batches 64 MiB before they were parsed. The six floods never showed it, since their writes all went to the primary,
whose limit on bodies let in one large batch at a time. Of seven floods of valid batches through all three nodes, with heaps of 512 MiB, two ended nodes within seconds:

| flood | what was not counted | ended |
| --- | --- | --- |
| 6 writers, 32 listings of 1 MB each | Frames, bodies and parsed lines of several batches beside one flush | The primary |
| 60 writers, 10,000 short listings, a schema of 204 fields | A parsed listing takes 16 bytes for each field of the schema, so a batch of 340 kB became 33 MB | The primary, and then its successor |

**Fix.** One `HeapLedger` of half the heap. Heads, bodies, arguments, answers in the making, connections past a quarter of their limit, large frames from peers, parsed lines, flushes, selections by filter and runs of a re-index all draw from it.

- A batch is charged line by line for all that its indexing will take, and holds that until it is answered. Its flush pays only for what patches add. So a put that was let in is not refused later.
- A request that finds no room gets `overloaded`, which no key remembers. Work that is optional, as analysing ahead is, stops. A re-index spills smaller runs. A frame waits unread.
- A test holds the largest request of each kind to fit by itself, so that every such 429 can pass.
- With the ledger, caches and old snapshots, the sum is 509 MiB at 512 MiB. For that, three caches were halved on heaps under 1 GiB.

| rejected | why |
| --- | --- |
| Smaller fixed shares | Even at 1 GiB, with the largest batch halved and most other budgets too, the sum left the collector no room. Ordinary batches would be refused. |
| Refuse large requests while the last collection left the heap nearly full | Refusing allocates nothing, so no collection would come to end it. |
| Let every parser wait for room | Two that each hold half would wait for each other, and short batches behind both. |

**Tests.** `SmallHeapIT.batchesThatFitOnlyOneByOneEndNoNode` is the first flood; with a ledger of unlimited size it ended a node. `HeapLedgerTest` and `InboundTest` cover the steps, `BudgetsTest` the sum, and every random run of the simulator
ends by requiring each ledger to be empty. All seven floods, and five of them at once, then left the nodes up at 512 MiB, as did the six floods. From a single writer no batch got 429.

**Cost.** On a small heap, batches that used to be lucky together are now taken one by one, and a refused one may have been partly parsed. The 16 bytes a field count towards the limit on one batch. Speed was not measured.
The charges are estimates, and a search's loan and a replica's copy of one large record still come on top of the sum.

## A large answer was refused for its own garbage

On a heap of 1 GiB, an answer of 75 MB, which is within the limits, got 429 in some runs. Its buffer grows by an eighth at a time, so it allocates nine times its size. `SearchMemory` charged that as a loan, and called it in when the collector
reported the heap half full, garbage included. So ordinary input was refused, though a later try could pass. The buffer's size is known, so it is now taken from the ledger, twice over, and left out of the search's allocations.
`SearchMemoryTest.aLargeAnswerHasItsOwnBudgetAndIsNoLoan` failed before. The script of [hits-left-behind](hits-left-behind.md), which had met the 429, then held in both of two runs.

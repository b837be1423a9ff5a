# Requests held heap that no budget counted

**Partly fixed.** All that requests and caches hold adds up to less than the heap. A primary's indexing comes on top, and does not fit; see the end.

**Found by** the stress tester, a model. The six floods were known at 512 MiB, from [the limits](limits.md).

**How it showed.** Some 22,000 searches that waited for a snapshot, and whose clients had gone, ended a node. Six floods at once, each within its limit, ended a primary with 1 GiB.

**Cause.** A wait was never cancelled, and kept its request after the connection had left the count. Long URLs and headers were bounded only by the connections, which could so hold half of the heap.
Running searches and exports had no budget.

**Fix.**

- A closed connection withdraws its read's wait, or takes it out of its queue. A request that goes on, as a write does, keeps its connection's place until it is answered.
- A head of over 2 KiB is counted from its first line, against a budget of its own. There is one connection for each 256 KiB of heap.
- The text of a read's arguments counts, as its values do.
- Searches and exports have [a budget](bug-one-search-fills-heap.md), and the threads for the disk follow the heap.

**Tests.** In `BudgetsTest`: long heads, long text, a write that outlives its connection, and the sum of all that requests, caches and old snapshots may hold, which is under the heap from 512 MiB up. Each failed with
its part of the fix taken out. It and `FreshnessTest` also cover the withdrawal. Every test that uses `ServerFixture` ends by waiting for all budgets to be back at zero.
45,000 abandoned searches left the nodes up. The six floods held twice at 1 GiB, and twice at 512 MiB.

**Cost.** A heap under 2.5 GiB takes fewer connections, down to half. In a failover, writers that give up and connect again hold several places each, for some seconds.

**Left: a primary's indexing is not in the sum, and does not fit.** A flush may take half of the heap, two parsers 80 MiB each, and forwarded batches 64 MiB before they are parsed. At 512 MiB that is 480 MiB by itself, and the
rest comes to about as much. Two ways out were reckoned and not taken:

| way | why not |
| --- | --- |
| Smaller fixed shares | Even at 1 GiB, with the largest batch halved and most other budgets too, the sum left the collector no room. Ordinary batches would be refused. |
| Refuse large requests while the last collection left the heap nearly full | Refusing allocates nothing, so no collection would come to end it. |

What would do is one ledger from which flushes and parsers also draw, and for which they wait.

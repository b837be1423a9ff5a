# Testing the partitions

A model that wrote none of the partitions, nor the groups of four, tried to break them on the release archive. It ran `e5baa690`, and `0afd9caf` for the groups of four.
All processes shared six cores of a machine with a load average of 70 to 190, with heaps of 512 or 700 MiB and only the JVM's first compiler. So no time here means anything.

**No write was lost and no answer was wrong. But 12 s of overload stopped the cluster's searches for good.** That is mended. Three other faults are known issues.

## The record

Nine writers and eight readers used any node. The writers sent keyed transfers with `add` and `if`, versioned puts and deletes, writes by filter, and changes of 9,000 listings at once.
They gave up on a try after as little as 30 ms, and then repeated or settled it. A checker replayed the applied batches in order of seq, and compared each answer with that model.
With one line taken out of one recorded batch, it reported 5,868 violations.

| cluster | faults | writes: applied, 412, settled, refused | reads: sent, answered |
| --- | --- | --- | --- |
| 3 partitions, 12 nodes | 22 | 2,249, 431, 363, 29 | 21,532, 11,615 |
| 2 partitions, 14 nodes; two members of a group at once | 19 | 2,305, 803, 287, 167 | 17,647, 10,269 |

Leaders, rows and whole groups were killed, stopped, paused or cut off. Nodes came back with old and empty disks. There were handovers, cuts between the primary and one builder, and kills of every process at once.

| promise | check | verdict |
| --- | --- | --- |
| Saved | Each small batch put a marker. At the end there were just those of the applied ones. | Held |
| One order | Seqs have no gap or repeat, and follow real time. | Held |
| Atomic batches, and one prefix; no partial result | Each get, sorted search, total, facet and export equals the model at its snapshot. | Held |
| Conditions, versions and filters | `stale` and `matched` equal the model's. Each 412 is true of some state during its request. | Held |
| A key has one answer | Up to 400 keys were repeated after each run. | Held |
| Tokens, `fresh`, `at`, bounded lag | Each read's snapshot meets its terms. | Held |
| Never altered | Pages from different nodes make up one snapshot. | Held |
| Survived without an operator | Every node served again after each fault. | Held |
| A whole group with empty disks begins no new history | A partition's, the primary's, and a partition's after a lost record. The cluster refused all, and went on once the disks were back. | Held |

## One partition beside three

Both had 21,497 WANDS products, with some Japanese and German titles. They got some 1,000 random searches with every feature, real shoppers' queries, and writes, synonyms, a new field and a re-index between pages.
They also got some 1,500 batches, of which 1,000 were malformed, listings of 900 kB, answers near 64 MiB, a facet of 400,000 values, and requests at other limits.
Among these, the catalogue went by backup from three partitions to two, one and three again. Cursors, keys, versions and `write_lost` held through each restore.

Every search had the same answer. These things differed:

- A 412 of a batch with a filter may name another listing, and once named another line.
- An export gives the same remembered deletes in another order, since that goes by the leaders' clocks.
- An export of misfits has its cursors in other places.
- With a heap of 512 MiB, 32 searches with 58 MB of hits got `overloaded` six times of seven, though alone. One partition answered them.

Import, export, status, schema, handover, remove, TLS, placement by zone, the rise of the version floor, and a pin that is renewed through any group all worked.

## What was found

**A deadlock.** A node ran out of heap under large reads. I blamed the size of the listings, and was wrong: exports alone did not repeat it. Another node still held 376 MB and 8,283 `Wave`s after its load had ended, and its threads showed why.
A wave completed its result under its own lock, and a request of several searches then cancelled its other waves. Two refusals at once took two locks in opposite orders, and the thread for asks soon waited behind them.
Ordinary traffic sufficed. After 100 clients had sent 16 searches a request for 12 s, three of eight nodes were deadlocked, none answered a search, and all said that they were ready.

Completing the result after the lock is not enough, since a reply can arrive within the call that sends an ask. So a wave has no lock now: a step that finds another running is left to that thread.
Two more such floods deadlocked no node, and all answered afterwards. `GathererTest` has the case, with real threads. The simulator has one thread, and could not have found it.

| still open | seen |
| --- | --- |
| `gathered-overload-collapses` | In those two floods 0 of 5,355 and 78 of 6,235 requests were answered, by nodes that had just started. One partition, long warm, answered all its 895. Each of a request's 48 or more asks is shed by itself, and one fails it. It takes costly searches: with cheap ones on two partitions, the answers fell only from 165 to 131 in 10 s. |
| `partitions-cannot-recover` | A lost record and one standby's lost disk stop the cluster, and backups too. |
| `stopped-partition-unnamed` | Refusals do not name the partition that is down. The status also blamed the primary's group. |

**Unexplained.** Once, 33 s after a zone was killed, all three leaders fell silent, and the Java client could not read for 15 s. A build and a second cluster had the same cores then.
That is also about when a lease would end. A second run with the cores to itself had no takeover.

## Not tried

Full, slow or damaged disks, and lost unsynced writes. Steps of the clock. Separate machines, over three partitions, or more than 25,000 listings, so no large merge and no long export under faults.
A re-index or a backup under faults, `restore` node by node, and the dashboard in a browser. The record was made before the deadlock was mended.

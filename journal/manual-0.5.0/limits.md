# Limits

Each limit is for one node. Past it a request gets the [error](api.md#errors) in the last column, with a `detail` that names the limit.
`too_large` (413) and `invalid_request` (400) will not pass on another try with the same heap, disk, schema and formats. `overloaded` (429) may, and a write that gets it was not applied.

| what | limit | past it |
| --- | --- | --- |
| **Any request** | | |
| The request line | 16 KiB | `too_large` |
| Headers | 100, and 32 KiB | `too_large` |
| Any body but a batch | 1 MiB | `too_large` |
| Nesting of JSON. A listing counts as one level deeper than it is, in a batch or alone | 100 levels | `too_large` |
| A number, and a member's name | 1,000 digits, and 50,000 characters | `too_large` |
| Commas and opening brackets, in any body but a write's | 100,000 | `too_large` |
| **Writes** | | |
| A batch | 10,000 operations and 32 MiB | `too_large` |
| A listing, as sent or after a patch; a line with a filter | 1 MiB | `too_large` |
| `delete_where` and `patch_where` in a batch; values in all its filters, where a condition with none counts as one | 32; 100,000 | `too_large` |
| The listings that they select, added up | 4,000,000; in proportion less, with a heap under 2 GiB | `too_large` |
| The versions that they change | 128 MiB, or a fifteenth of the primary's heap | `too_large` |
| An id | 256 bytes | `invalid_request` |
| A keyword, and the values in one list of them or one field of attributes | 4,096 bytes, and 1,000 | `too_large` |
| An attribute's name | 256 bytes | `invalid_request` |
| `Idempotency-Key` | 256 bytes | `too_large` |
| The whole listings that one batch changes, less those [patched in place](formats/segment.md#patches) | 128 MiB, or a fifteenth of the primary's heap | `too_large` |
| The listings that one batch's lines go through, each as often as a line reads it; with rows of versions, and HTML that is read again for tags that never close | 256 MiB | `too_large` |
| The [memory to index](#memory) one batch | A third of the primary's heap | `too_large` |
| The index that one batch makes, which is one log record. Long, distinct keywords make three times their size. | 255 MiB | `too_large` |
| A listing's [versions](versions.md#cost) of single fields; the values that are held for an absent listing | 1 MiB each | `too_large` |
| The line of a [`restore`](versions.md#exports), with its versions | 5 MiB | `too_large` |
| **Configuration** | | |
| Fields in a schema | 250 | `invalid_request` |
| Words in a phrase of [synonyms](matching.md#synonyms) | 8. Text without spaces is one, of up to 50 characters. | `invalid_request` |
| Synonyms of one phrase | 100 | `too_large` |
| **Reads** | | |
| `q` | 10,000 characters, so up to 5,000 words | `too_large` |
| Distinct words with `typos` or `match: "most"` | 64; with `typos`, 16 of nine letters or more | `too_large` |
| Values in `scope`, in `filter` and in `exclude` | 10,000 each | `too_large` |
| Conditions in each, counting every value of an `all`; nesting of `$and`, `$or` and `$not` | 500; 16 levels | `too_large` |
| Entries of `words` or `phrase` in each | 16, of 200 characters | `too_large` |
| `also`; `candidates` | 1,000 ids; 4 lists, of 1,000 matches together | `too_large` |
| Names in `fields`, and in `facets` | 1,000 each | `too_large` |
| `ranges` of one facet | 100 | `too_large` |
| `limit`, `facet_limit` | 1,000 | `invalid_request` |
| `offset`, and keys in `sort` | 10,000, and 8 | `invalid_request` |
| `window` | 1,000 | `invalid_request` |
| `ids` of a get; `pinned`; `boosts`; `explain` | 1,000; 100; 32; 20 | `too_large` |
| Slices in `part` | 65,536 | `invalid_request` |
| `wait_ms` | 60,000 | `invalid_request` |
| A search's answer; those of one request together | 64 MiB; about 68 MiB | `too_large` |
| Searches in one request | 32 | `too_large` |
| Distinct values that one facet counts, or pairs of a value and a group if it is `distinct`, or values that `distinct` has shown up to the end of a page | 2,000,000 and 64 MiB; in proportion less, with a heap under 2 GiB | `too_large` |
| A search or a get, with its time in a queue or waiting for the disk | 10 s | `overloaded` |
| **All clients together** | | |
| Files that old snapshots keep open | With the newest snapshot's, an eighth of `ulimit -Hn` | The older half of the snapshots get `too_stale` |
| Connections | The least of 10,000, one for each 256 KiB of heap, and about half of `ulimit -Hn` (448 for 1,024) | `overloaded`; beyond an eighth or 256 more, closed |
| Connections to the peer port that have sent no frame | A sixteenth of `ulimit -Hn`, up to 4,096 | The oldest is closed |
| Exports; a partition's long scans for them; [backups](backup.md) | 64; 64; 2 | `overloaded` |
| Settles | 8; others wait 2 s | `overloaded` |
| Reads that wait for a thread to [read the disk](memory.md#when-the-index-does-not-fit) | 512 | `overloaded` |
| [Old snapshots](replication.md#old-snapshots-and-disk) | An eighth of the heap, up to 512 MiB | `too_stale` for those used least lately |
| Large requests and indexing [together](#memory) | Half of the heap | `overloaded` |
| Unanswered bodies over 8 KiB | An eighth of the heap, from 32 MiB to 1 GiB | `overloaded` |
| Those of them that have been arriving for over 2 s | Three quarters of that | `overloaded` |
| Connections that have sent a request line and headers of over 2 KiB, at three times their length | A quarter of the bodies' limit | `overloaded` |
| What running searches and exports allocate, past 256 KiB each | A sixteenth of the heap, and more while it is [free](#memory) | `overloaded` |
| Unanswered reads of over 100 values or 8 kB, at 160 bytes a value or twice their length | Half of the bodies' limit | `overloaded` |
| Answers over 1 MiB being made, and any that wait for their clients | An eighth of the heap, from 68 MiB to 1 GiB | `overloaded`; a waiting one is closed |
| Writes that the primary has not yet answered | 64 MiB. Once one has waited 250 ms: what it answers in that time, and at least 4 MiB. With partitions, 8 MiB each, from 64 to 256 in all, and at least 6 MiB more for each further one. | `overloaded` |
| Listings that unanswered patches of text, keywords or the rank will index again, at the mean size of a listing | 256 MiB; 32 MiB once one has waited 1 s. Past the first 16 MiB they let other writes pass, and wait up to 5 s. | `overloaded`, for batches with over 256 KiB of them |
| Batches with `delete_where` or `patch_where` that wait; those that wait to be [indexed ahead](conditional-writes.md#cost) | 1,000, and 64 MiB apart from other writes; 16 | `overloaded` |
| Searches and gets waiting for a thread that is [overloaded](api.md#overload) | What it answers in 15 ms, and at least 8; 100 ms of waiting | `overloaded` |
| Searches waiting for [partitions](partitions.md#reads) that are full | A backlog of 400 ms, for 3.5 s; then as above | `overloaded` |
| Queued [heavy searches](search.md#limits) and, apart from them, others that took far longer than most | 256 each of those that have run under 10 ms, under 100 ms and longer | `overloaded` |
| **Slow clients** | | |
| The TLS handshake, once begun | 10 s | Closed |
| An idle connection, or one that is still sending its headers | 2 minutes; 5 s while seven eighths of the connections are taken | Closed |
| A body or an answer in transit | 50 kB a second, with 30 s of grace | Closed |
| An export whose client reads nothing | 5 minutes. A pause of the node does not count, here or above. | Closed |

A body whose declared length does not fit is refused before it is read. It takes memory only as it arrives. A client may pipeline any number of requests, and they are read as they
are answered. The limits on lag and on pinned snapshots are the cluster's own, and can be [changed](commands.md#operating).

## Memory

Give a node a heap of 1 GiB or more. From 512 MiB up, all that requests, indexing, caches and old snapshots may hold adds up to less than the heap.

Half of it is shared by long heads, large bodies and arguments, answers that are being made, connections past a quarter of their limit, and all that a primary needs to parse and index batches.
A request that finds no room there gets `overloaded`, but one batch at a time waits for room, and is given it first. A batch from another node waits unread. The largest request of each kind fits by itself, and a sixteenth of the room is kept for those that take up to 1 MiB.

A large answer does not count towards the searches' share. A search or an export that outgrows that goes on while the heap has room. It gets `overloaded` once the heap is over half full and has grown by a sixteenth during that read, or is seven eighths full.
A request that outlives its connection, as a write may, counts as a connection until it is answered.

Indexing is reckoned at 5 bytes for each byte of a listing, 16 for each field of the schema and
about 70 for each word, so prose takes some 20 times its size. Chinese, or text that is all codes, takes 50 to 70 times.

| primary's heap | the largest batch of prose | connections |
| --- | --- | --- |
| 512 MiB | 8 MiB | 2,048 |
| 1 GiB | 17 MiB | 4,096 |
| 2 GiB | 32 MiB | 8,192 |
| 2.5 GiB or more | 32 MiB | 10,000 |

Buffers for sockets and the JVM's own memory are outside the heap and the [index's budget](memory.md). The default budget leaves them 1 GiB and an eighth of the rest: leave as much if you set it.
That needs `MALLOC_ARENA_MAX=8`, which `bin/tessera` sets. Set it yourself if you run `java` directly, as with a `command` from
`cluster.json`: without it, glibc kept [gigabytes of freed memory](../independent-check.md) on a 32-core machine.
The same goes for `-XX:TrimNativeHeapInterval=5000` in `bin/jvm.options`, which has glibc give freed memory back to the system every five seconds.

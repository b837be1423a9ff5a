# An independent check

A second recorder and checker hold Tessera to its promises. A model wrote them from the design, the public contract and these
pages, and they share no code with the product or its [oracle](../manual-0.5.0/verification.md). They are in
[`experiments/independent-check`](../../experiments/independent-check), and need only Python 3.11.

No run had a wrong answer or a lost write.

    cd experiments/independent-check
    ./faults.py /tmp/run --tessera /opt/tessera/bin/tessera --seconds 300    # a cluster, its clients and random faults
    ./check.py /tmp/run/record                                               # exits with 1 on a violation
    ./doctor.py /tmp/run/record                                              # on a short record: plants violations

| option of `faults.py` | effect |
| --- | --- |
| `--cuts` | Also cuts nodes off, both ways or one. It needs root and nftables, and runs in a network namespace of its own. |
| `--previous PATH` | Starts on the last release, and restarts each server on either. It then finishes the upgrade, waits for the formats to rise, and goes on. |

`record.py` alone drives a new cluster on other machines, and leaves the faults to you.

## Method

About 70 clients call every node over TLS with API keys. Some move to whichever nodes answer, and some keep to one node and wait out
its pauses. Most patches change a price or the stock and carry an `updated_at`, and most puts repeat a listing with few changes or none.
Shoppers sort, facet, type letter by letter, turn pages and send several searches at once. Sellers add to counters, race under preconditions and write by
filter, and a re-index begins every 25 s if the last has ended. Every second node has 8 MiB of `--index-memory`.

Each request and answer is recorded whole, with its times on one clock. The checker puts the writes in seq order, replays
them into its own model, and works out what each read should have said at the snapshot that it names.

`doctor.py` plants 35 violations, one at a time, such as a duplicate hit, a gap in an export, half of a transfer, a 412 without cause, and a
`fresh` read that is 2 s old. The checker names the right promise for each.

## The promises

The counts are from the run of `eb7db69` below.

| promise | how it is checked | cases |
| --- | --- | --- |
| Saved | Every acknowledged batch is in the model. At the end each node exports the whole catalogue, which must equal it. | 67,886 seqs |
| One order, with no gap | No seq is given twice, and seqs follow real time. Each seq that no answer names is one unanswered batch without a key, applied once. | the same; 12 unanswered |
| One prefix, and atomic batches | A get equals the model at its snapshot, which holds no batch that had not been sent. | 94,639 |
| A search is a function of request and snapshot | Hits, order, total, facets and the presence of `next` equal the model's. | 17,262 |
| Prefixes, typos, most words, facets, sorts | The same, alone and combined. | 5,444; 5,458; 3,801; 6,042; 8,824 |
| Nested filters, attributes, `distinct`, `offset`, pins, relevance | The same, with sort keys, `distinct_total` and every part of each score. | 1,697; 4,267; 3,397; 2,050; 2,157; 2,669 |
| Many gets | Listings and `missing` equal the model's, in the order asked. | 9,108 |
| Several searches have one snapshot | Each result of `POST /v1/searches` is checked as a search at the request's snapshot. | 1,546 requests |
| Cursors | A later page, on any node, is the model's page after the last hit, in the same snapshot or with `newest`. So none repeats or skips a hit. | 3,568; 640 with `distinct`, 486 by relevance |
| Exports | Every listing, in order. A cursor comes every 1,000, and a cut export never looks whole. | 551, with 524,911 listings |
| Resuming, and parts | After a cut an export goes on from its cursor on any node. Parts follow the documented hash. | 12; 225 |
| Your write or a refusal | The snapshot is at least the token's. | 34,354 |
| `fresh` | It holds every write acknowledged before the read was sent. | 29,006 |
| Bounded lag, and no going back | It holds every write acknowledged `--max-lag` before. On one connection snapshots never fall. | 110,678 |
| Never altered | `at` and cursors get exactly their snapshot, or a refusal. | 12,361 |
| Snapshots last | None expires within `--pin-lease` of being the newest. No disk limit excuses that, so give a run none that it can reach. | 6,489 |
| Snapshots are reclaimed | None is served 10 s past `--max-pin-age`. | 10,666 |
| Idempotency keys | A repeat, up to 8 minutes later, gets the first answer. Another body gets `key_reused`. | 2,066; 584 |
| A refused batch is not applied | Half of those that get `overloaded` or `unavailable` are never sent again, and some have one bad line. Either would leave a gap. | 279; 330 |
| Versions, and late updates after deletes | Versions arrive up to 20 s late on hot listings. `missing` and `stale` equal the model's, and so do later reads. | 67,221 batches |
| Sums count once | Transfers between eight counters are repeated under their keys. Every read of the eight has the first total, and equals the model. | 5,986 reads |
| Preconditions | A batch is saved only if its `if` holds just before it. A 412 needs a state, while it was in flight, in which it fails. | 17,136; 11,069 |
| A write by filter is whole or absent | It takes one seq, `matched` equals the model's, and so does every read before and after. Some get a 412 from a later line. | 3,714; 132 of over 2,000 listings |
| Synonyms change at one snapshot | They change every 4 s. Reads of the rules, and all searches, follow the rules of their snapshot. | 825 reads of the rules |
| A field is added at one snapshot | Before it, a filter on the field is refused and `q` ignores it. From it on, both work. | 242 |
| A re-index switches at one snapshot | A field goes between decimal and integer, and the analysis between 1 and 2. Reads of the schema, and all searches, follow their snapshot's. | 19 schemas, 8 with a new type; 4,251 searches name the field |
| Answers are the same with little memory | All of the above. `/v1/storage` shows whether listings and blocks came through their caches. | 630 and 765 of 1,384 looks at a node |
| Keys and roles | No key, a wrong one or too low a role gets 401 or 403. | 1,274 |
| Errors | Each refusal has a documented code, status and `retryable`. None is `internal_error` or `write_lost`. | 54,219 |

## The runs

`faults.py` deals from 19 faults: kills, pauses, cuts, empty and old disks, flipped bits, drains and handovers, aimed at one node, at several, or at
everything. It waits for recovery after each. The machine is a 32-core AMD EPYC that other work kept overloaded.

    TESSERA_JAVA_OPTS='-Xmx768m -XX:ActiveProcessorCount=4' ./faults.py /dev/shm/run --tessera /opt/tessera/bin/tessera \
        --nodes 4 --cuts --seconds 420 --listings 30000 --updates 3000 --processes 2 --ballast-listings 100000 --ballast-updates 1000

| commit | nodes | seconds | updates a second | faults | requests | longest gap in writes, reads | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0ba1e7a` | 4 | 71 | 3,500 | 6 | 40,714 | 2.2 s, 3.6 s | none |
| `b42e84e`, with ballast | 4 | 441 | 3,200 | 25 | 192,023 | 35.1 s, 31.3 s | 2 refusals of a re-index by a rule that the manual then lacked |
| `38c8766` | 4 | 119 | 2,000 | 3 | 29,107 | 4.2 s, 8.3 s | none |
| `38c8766` mixed with `3657139`, then alone | 4 | 551 | 2,000 | 21 | 185,203 | 34.0 s, 32.8 s | none |
| `eb7db69`, with ballast | 4 | 428 | 3,900 | 38 | 266,419 | 23.4 s, 22.4 s | none |

The gaps include the time for which several servers were down at once, and a JVM took up to 28 s to start. The mixed run asks only what the last release
can answer. Each batch of *ballast* must take exactly one seq, but no read looks at its listings. It makes segments large enough to stay on the disk.

Beside the run of `eb7db69`, the [simulator](../manual-0.5.0/simulation.md) passed 4,000 cluster seeds, with 441 re-indexes, and 1,000 store seeds.

`--spare` names a node that is never restarted, whose memory, threads and files `gauges.csv` then follows. The [journal](../independent-check.md)
has what that showed.

## What was not checked

- This release on separate machines, through power cuts, at 60,000 updates a second, or with over 140,000 listings and four nodes.
- The rules of [text](../manual-0.5.0/text.md): plurals, accents, codes and other scripts. The invented words avoid them. Synonyms of several words in `q`.
- Highlights, `explain`, and relevance with prefixes, typos, synonyms or `newest`.
- `if` beside a write by filter, sums that overflow, and writes by filter of more than some thousands of listings.
- A re-index for a language, or one that is given up.
- The expiry of deleted listings' versions, exports of versions, and idempotency keys older than 8 minutes.
- That a snapshot lasts for the lease after its last *use*.
- Forced recovery, backup and restore, a full disk, far zones, changes of limits, and the request limits.
- The Java client, the systemd units, an existing ZooKeeper ensemble, and TLS between servers against an outsider.

# Shipping merges

## The problem

Under the `market` workload `3657139` shipped 2,630 bytes an update, and 9,560 with descriptions of 2 KB. Overlays took the share of updates that are indexed down to three in ten. But each of those is
then rewritten about seven times, and three fifths of each rewrite is a stored listing that the replica already has.

| bytes a listing, in a segment of | 350 | 2,800 | 15,000 | 100,000 |
| --- | --- | --- | --- | --- |
| Stored listing | 356 | 350 | 352 | 353 |
| Ids and their index | 18 | 18 | 19 | 20 |
| Numbers | 10 | 10 | 16 | 17 |
| Lists and keyword columns | 41 | 81 | 106 | 136 |
| Dictionary, with the short lists | 298 | 191 | 109 | 46 |
| With long descriptions: stored / the rest | 1,513 / 1,533 | 1,450 / 1,142 | 1,449 / 893 | 1,454 / 804 |

## The options

| option | outcome |
| --- | --- |
| Keep stored listings apart, as WiscKey does | It alone would also spare a replica *writing* them again. But a value log needs its own collection, which is a merge by another name, and a place in manifests, pins, repair, images and backups. Overlays could no longer be folded for free. Not built. |
| Let replicas merge the stored listings themselves | No recipe to send, but the replica then runs the primary's logic, and two releases must agree on it byte for byte. Not built. |
| Compress the chunks | The index shrinks by 17% to 27% under Deflate, and every replica pays to inflate it. Not built. |
| **Ship ranges to copy from the inputs** | **Chosen.** Nothing on disk changes, and the file's checksum already decides whether a copy is right. |

## How it is shaped

- **A recipe covers one chunk.** So a copy resumes at any chunk, from any parent, and memory is bounded by a chunk. Any chunk may come whole.
- **A recipe holds no literals.** The sender reads them from its own file. What a node keeps is a few bytes a listing, so it can stay on the heap, with no file to account for or to clean up.
- **It is found after the merge**, from where each doc came from. The segment writer knows nothing of it.
- **A patched listing is ranges with literals between**, member by member. A reference to the input's overlay would save some 15 bytes of such a listing, but a replica may have given up the merge's snapshot, and would have to understand listings.
- **A recipe waits for the log.** An offer can overtake the commit of its inputs. Falling back at once would send whole files to just the replicas whose links are slow. It falls back only when the log itself waits for the file.
- **A wrong checksum blames nobody.** The fault may be in the replica's own input, so it asks the same parent for whole chunks first.

Waiting for the log had a consequence that a scenario found. A standby whose log link was crippled used to fetch files ahead, and now could not. Merges waited for it, and writes were shed. So a standby that trails
the log is awaited only if the record that it is stuck at needs a file.

## What it gave

One run each, on a shared machine at a load of 30 to 160, offered 60,000 updates a second. Bytes do not depend much on the load; the rates say nothing. `3657139` took only 24,500 and 19,200 a second, and we 57,200 and 28,500.

| bytes an update | `3657139` | now, written | now, shipped | share |
| --- | --- | --- | --- | --- |
| `market`, 4M listings, 240 s | 2,630 | 1,710 | 805 | 31% |
| Long descriptions, 1M listings, 100 s | 9,560 | 4,770 | 2,120 | 22% |

Finding the ranges is 0.6% of the primary's CPU, and following them 5% of what the stream costs a replica. What is left to ship is mostly dictionary in the small segments and lists in the large ones. We found nothing else in them that does not earn its bytes.

## Slow replicas

Every merge gave every replica at least a second. At seven merges a second, of eight inputs each, one slow replica could thus leave everyone fifty more segments. Yet a replica that misses a small file loses only the milliseconds that it takes to fetch.

Now the grace is four times what the first standby took, with no floor, and only the largest file is awaited at the pace of a slow link. A child that was late with one file is not awaited for small ones for 5 s. Each parent judges its own children, so one
slow leaf does not cost the healthy ones their grace. And a slow standby is replaced, not waited for, when the primary has another child that keeps up.

| 13 simulated nodes, every merge a file (`SlowReplicaTest`) | segments before | with the slow ones |
| --- | --- | --- |
| A leaf and a relay get their files 200 ms late, or take 30 ms over every job | 14.4 | 13.3 and 13.6 |
| A leaf and a standby get their files 200 ms late | 13.7 | 14.3 |

On real links that was [too little for large files](relay-tree.md#a-link-that-is-only-just-too-slow). Relays still copy a whole file before they offer it. Passing chunks on as they come would save about a ninth of a merge's life at each level, by our rates, and was not built.

## Half a second at each large merge

Acknowledgements stalled for 240 to 620 ms about every half minute, each time just after a large file had been copied. The `MERGE` record carries the patches that reached the inputs meanwhile, 36,000 for each second of the copy. The primary applied them on its loop, and then the
standby did. Now each applies them to the output's journals in a job: the primary before it logs the record, and a replica after it has acknowledged it. A replica's snapshot still stands still for that long.

In the next run the one merge of the whole index that fell in a quiet minute held acknowledgements for 165 ms, and freshness for 375. The machine's own noise was 40 to 320 ms, so that is weak evidence. Curing the
freshness too means shipping those patches ahead of the record.

## What the stream costs a replica

About 0.5 core of this machine while it was overloaded, against an aim of 0.25.

| share | before | after | what was done |
| --- | --- | --- | --- |
| Writing files | 15% | 18% | One staging buffer for each thread |
| Syncing, checking and loading a file | 12% | 8% | The checksum is taken as chunks arrive, and not by reading the file again |
| Checkpoints | 10% | 7% | Overlays are prefetched. After this profile, checkpoints were also made half as frequent. |
| Applying patches | 9% | 7% | Prefetched |
| Following recipes | 4% | 5% | |
| Network threads | 18% | 20% | |

The profile is flat, and a good tenth of it is threads waking each other. Most of the rest follows the 100 MB a second that a replica writes, which only the value log would cut.

A large file arrived at 500 MB/s and took 1.2 cores for seconds on end, which is what a p99 notices. Copies ahead are now paced at 256 MiB/s. The busiest twentieth of a replica's seconds went from over 1.3 cores to over 1.1; loading and checkpoints still come in bursts.

Writing over a kept file costs 0.2 ns a byte, and filling and deleting a new one 0.5 on ext4 and 0.75 on tmpfs (`experiments/FileReuse.java`). So reusing files would save about 0.05 core. It needs spare files of every size in the accounting of room, and was not built. Closing shared
arenas and unmapping were 1% of the profile; what their handshakes cost running searches was not measured.

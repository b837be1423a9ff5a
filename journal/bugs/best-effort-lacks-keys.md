# A best-effort backup had a batch without its key

**Found by** a model that tested the operator's tools. It was open in 0.5.0.

**How it showed.** With partitions, only a node that was behind is left of the primary's group. The restored backup has a sale and honours its token. The sale's repeat takes the stock from 9 to 8.

**Cause.** Idempotency keys were kept by the primary's group alone, so no copy of that key survived. Dropping the batch would lose an acknowledged write, and refusing every unknown key would refuse new writes.

**Fix.** From log format 6, a partition logs a round's run of keys in its `PUBLISH`, and merges and expires those runs as the primary does. So a log that has a round has all its keys.
If the primary's group lacks rounds, a best-effort backup takes the partitions' runs, and the restore adds them to that group's own. Any other backup leaves them out.

## Which partition keeps which key

| option | verdict |
| --- | --- |
| Each keeps those of its own batches, in its `PREPARE` | The seq is not known yet, and each has only its share of `missing` and `stale`. A restore would have to assemble the answers. It also lengthens the vote. Not built. |
| The same, in its `PUBLISH` | A restore also applies a round that one partition has only prepared, if another has published it. That other may have no line of the batch. `ONLY_PARTITIONS_WITH_LINES_KEEP_KEYS` shows the loss. |
| Only the key and the seq, without the lists | A repeat would get a wrong `missing`. Not built. |
| **Every partition keeps all** | The primary's bytes are passed on unread, after the client has its answer. A batch of 35 lines touches most partitions anyway. Chosen. |

## How the primary has them at hand

A round may be delivered long after its run was merged, and by another primary.

| option | verdict |
| --- | --- |
| Merge no run until its round is trimmed | While a partition is away, look-ups would go through thousands of runs. Not built. |
| Find them again by seq in the merged runs | A second path, which scans minutes of keys during a takeover. Not built. |
| **Keep the bytes with the untrimmed round** | They are in checkpoints and images with it, count against the 32 MB of `RoundWindow`, and count in the heap of old snapshots. The record has them once. Chosen. |

## Rules that this needed

- Runs of several logs can disagree: the primary's may have a refusal that was never committed, and a partition's the repeat that was then applied. The highest seq counts, in a look-up and in a merge.
- A partition with no room publishes without the keys. They are a spare copy, and all writes would wait for it. So a backup takes the two furthest partitions' runs, and those of any with rounds of its own. All of them would be 24 copies for a node that is sized for one.
- A builder that shows a round before its group has committed it leaves the keys out of that state, which holds no file of its own.

**Tests.** Five cases of `BestEffortBackupTest` failed before: each restores into one, two or three partitions, and requires the first answer whole. A sixth has a primary that got the round in an image.
They fail under `PARTITIONS_DROP_KEYS`, `ONLY_PARTITIONS_WITH_LINES_KEEP_KEYS`, `IMAGES_DROP_THE_KEYS_OF_ROUNDS` and `FIRST_RECEIPT_COUNTS`. At first the sixth passed under its weakening, since its emptied nodes replayed the log and copied no image.
`known-issues/run best-effort-lacks-keys` holds for a restore into one partition and into two.

**Cost.** Each node of each partition logs 42 bytes for a batch with a key, and the ids that its answer lists, and keeps them for 11 to 15 minutes.
Two partitions of two nodes each took 7,500 batches of 35 patches, at up to 300 a second and after 35 s of warming. Both builds ran side by side on 8 cores of a machine with a load of about 60, three times. So only the pairs can be compared.

| before, after | first | second | third |
| --- | --- | --- | --- |
| Median answer, ms | 41.5, 41.9 | 28.5, 28.2 | 35.7, 36.4 |
| p99, ms | 96.0, 96.0 | 76.8, 74.5 | 73.5, 72.5 |
| CPU of the primary's two nodes, µs a batch | 2,353, 2,337 | 2,499, 2,467 | 2,627, 2,588 |
| CPU of the partitions' four nodes, µs a batch | 4,589, 4,820 | 4,712, 5,127 | 4,908, 5,136 |

So a write waits no longer, and the partitions spend 5 to 9% more CPU on these small writes. A run is opened and merged for each round, so fuller rounds should cost less in proportion. That, and more partitions, were not measured.

**What is left.** `recover --new-cluster --give-up last-keys` still gives the keys up, as the operator tells it to. A best-effort backup and a restore keep them. A key that was only settled takes no round, and stays with the primary's group.

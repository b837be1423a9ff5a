# Trying to break the fixes of the losses

A model that had written none of them read three fixes, and then tried them on real processes: [`settle` across a jump](bugs/jump-hides-refusals.md), [keys in the partitions' logs](bugs/best-effort-lacks-keys.md) and [a feed's offsets](bugs/tail-lost-with-its-commit.md).
The clusters were small and the machine was crowded. There was no run under load with a record of clients.

## Found and mended

- [A best-effort backup still had a batch without its key](bugs/best-effort-lacks-keys-of-own-rounds.md), so its repeat was applied again.
- [A feed's offsets crowded out old snapshots](bugs/offsets-crowd-out-snapshots.md), and passed the bounds of the log's cache and of a full disk.

## What held

| try | partitions | result |
| --- | --- | --- |
| `tail-lost-with-its-commit`, `best-effort-lacks-keys` | 1, 2 | Both hold. The first has its old verdict, and the second now requires the first answer's seq too. |
| Saved, refused, settled and unused keys, through a forced recovery, a handover, a restart and a restore into the other layout. With one partition, lost keys too. | 1, 2 | Refusals that were committed before the jump vouch until the restore. No other older try does. The offsets last, and go back with a lost log. |
| `/v1/offsets` with each role, a browser's key, a rate and 13 odd bodies | 1, 2 | Only a key that may write gets in, and bad input gets 400 or 413. |
| 48 clients that each name 10,000 logs, with a heap of 256 MiB | 1, 2 | Some get 429. Writes go on, and no node ends. |
| Data and the sink of 0.5.0, then one node of 0.5.0 among upgraded ones | 2 | No listing is wrong. A key of 0.5.0 keeps its answer after the rise. |
| This sink before the formats rise | 2 | It waits, and catches up by itself. |
| Two sinks on one topic, then 0.5.0's sink on the risen cluster | 2 | No listing is wrong. |

Two guesses were wrong. A stream of offsets cannot starve rounds, which wait only for the round before. And trimmed rounds do not keep their keys on the heap, since `RoundList` copies itself.

## Tests that others changed

| change | verdict |
| --- | --- |
| `FLOOR_NOT_LOGGED` edits the encoding by name | Right, and it is caught. The floor's older encoding, which is written until the formats rise, now has no weakening. |
| `PARTITIONS_FOUNDED_WITH_AN_EARLIER_RELEASE` is deleted | Right. Its rule refused nodes that cannot read log format 5. 0.5.0 reads that, `PeerGate` heeds nothing older, and `ALIGN` now raises the formats only to 0.5.0's. The scenario's successor founds a cluster with such a node, and writes to it. |
| `ApiContractIT` expects other roles with partitions | As strict. The list for one partition is unchanged, and the new one is exact. |

## Leads that were not followed

- A `PUBLISH` may now have megabytes of keys, and still counts as carrying no data. So a standby whose disk is full spends its ballast on it, and no commit limit guards against a quota that has not been met yet.
- Each record of offsets copies the whole table on every node's loop. That was not timed with thousands of logs and many tasks.
- No request lowers an offset. A wrong one that a key with the role `write` sends fails that sink until it gets another topic or cluster.
- If a topic is replaced between a starting task's look at its layout and at its ends, the task fails as if Kafka had lost records.

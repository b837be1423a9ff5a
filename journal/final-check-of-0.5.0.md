# The last check of 0.5.0

Testers, fixers and reviewers were models. The machine had a load of 50 to 140, so no time target is judged here. [The cost](runs/cost-of-the-fixes.md#050-with-one-partition) was timed on a quiet one.

## The record of clients

The core's tester wrote none of the code. It recorded clients while nodes were killed, paused, cut off, given each other's addresses, and returned with old, empty and damaged disks. Its checker caught 27 of 27 planted errors in each row.

| code | partitions | requests | faults | verdict |
| --- | --- | --- | --- | --- |
| `5232f635` | 1 and 3 | 300,859 | 157 | No lost write or wrong answer. Five flags were the tester's own errors. |
| `daa58ab6` | 3 | 41,351 | 32 | No flag. |
| `daa58ab6` | 1 | 63,829 | 28 | No lost write or wrong listing. 169 flags, all of keys: 51 repeats had [a member that the first answer lacked](bugs/java-repeat-after-recovery.md), and the others are as below. |
| `29137749` | 1 | 58,771 | 29 | No lost write or wrong listing. 189 flags, as below. |
| `29137749` | 3 | 37,162 | 30 | No lost write or wrong listing. 39 flags, as below. |

Those flags are answers of `settle` after a jump of seq. They have `keys_kept_ms`, and `never_applied` is false for a try from before the jump, even one that had been refused. That is the price of [a fix](bugs/lost-writes-settle-never-applied.md) which is newer than the checker, since a stored refusal has no time.
With that rule put into a copy of the checker, by an author of the fixes, those three records have no flag.

## The simulator

| code | new seeds | failed |
| --- | --- | --- |
| `c4933c01` | 14,000 of `cluster` and 6,000 of `partitions`, from 1,000,000 | Four: [three slow recoveries and a dead relay](bugs/recovery-outlasts-a-minute.md). |
| `daa58ab6` | As many, from 2,000,000 | Two, by [one bug](bugs/start-needs-room-for-identity.md). Both pass on `29137749`. |

So no one commit has passed 20,000 new seeds in one run.

## Other checks

| check | code | result |
| --- | --- | --- |
| Upgrades from 0.4.0 under load and faults, with one partition and three | `5232f635` | 14,924 writes and 7,263 searches were right. |
| Data and backups of 0.1.0 to 0.4.0 | `5232f635` | They open whole, and restore into one partition and two. |
| The Java clients of 0.4.0 and of this release | `5232f635` | About 20,000 writes through 32 faults, with no mismatch. |
| The 22 cases that first showed the bugs of text and imports | `29137749` | All hold. The other 99 were last run [on `c06ec427`](third-fixes-of-0.5.0.md). |
| 4M listings, with three partitions and with one | `50d07ca4`, `daa58ab6` | No checked answer was wrong. |
| `tessera demo` | `29137749` | It runs, and cleans up. |

## What the last testers found

Three new testers found twelve bugs: three in the core, five in the clients and connectors, and four in the operator's tools. Nine are fixed, two are known issues of best-effort backups, and for [one](bugs/serving-without-partition.md) the manual was corrected.
Testers of the fixes found eight more. Two were regressions: [a batch refused for good](bugs/large-batch-leaves-no-room-to-free-it.md) and [a new cluster that was accepted](bugs/new-cluster-on-working-cluster.md). Seven are fixed, but for [a rest](bugs/tail-lost-with-its-commit.md) of one. The eighth is that with partitions a `doubted-*` copy gives no writes back by the manual's steps, which no longer promise that.
A tester of the last fixes found two more: a regression of the Java client beside 0.3.0, which is fixed, and [a needless failure of the sink](bugs/marker-fails-replay-after-leap.md).

The bugs that [the third fixes](third-fixes-of-0.5.0.md) left without a row are fixed, but for `recovery-keeps-batch-over-quota`, and its seeds and weakening pass. The dead relay came with `c9ad4411`, not as guessed there.

## Leads that have no script

- A settle that is delayed across a recovery compares an old `age_ms` with a new `keys_kept_ms`. One try did not show it.
- A replica that misses the first claim of a takeover in doubt needs the coordinators to rejoin.
- `unfinished-copy` is removed only by a later copy, and "is short of disk" hides the note of a doubted copy.
- A replica that is too small even for the newest writes still pins, within the limits of age and bytes.
- `recover` names one missing merged segment in each refusal.
- Without secrets or `--insecure`, a node does not start while a coordinator's name fails to resolve.
- Whether a peer can be reached has no single owner yet.

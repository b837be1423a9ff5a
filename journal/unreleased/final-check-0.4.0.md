# The final check of 0.4.0

*This is about unreleased work: the build at `58ce59d5`, which [was set aside](../work-set-aside.md). Where it says 0.4.0 it means that build, and its other commits are lost.*

The testers of this project are models. This one wrote none of the product's code. It extended [an earlier tester's recorder](../recording-three-rows.md), whose client and checker were written in Python from the manual and are not in the repository.

**On `634fc0ba`, no acknowledged write was lost and no read was wrong. One restore failed:** see [the finds](#finds). It is mended, and part of the check was [repeated afterwards](#after-the-last-fixes).

## Method

Each run used the release archive, built from a fresh clone and unpacked elsewhere. It had four cores of a 32-core machine whose load average reached 150.
Six writers sent batches on 6,000 ids, a few of them busy, with keys, versions, `add`, `if`, filters and invalid lines. They hung up, repeated and settled on any node. A seventh relisted blocks of 1,000 listings, to keep merges going.
Seven readers, two exporters, two followers of `since` and a backup ran beside them. Four of the readers repeated 40 searches with typos, prefixes, facets and the `shopper` preset, to reach the caches.
The committed batches were then replayed in a model, and each answer was compared with its snapshot.

| run | seed | faults | batches |
| --- | --- | --- | --- |
| One partition, six nodes | 29142 | The primary, and also the primary with a standby, killed, paused and cut off. Old and empty disks. A pause of 35 s. Everything killed. | 2,567 |
| One partition, four nodes in two zones | 26726 | A zone killed, paused, cut off and emptied, twice with the leading coordinator. Two nodes killed. Two old disks, and an old with an empty one. | 3,233 |
| Two partitions, groups of four | 4352 | Nearly the same, in several groups at once. | 2,333 |
| Three partitions, groups of three | 3489 | Leaders killed and paused, a builder and a zone cut off, old and empty disks, a lone builder, a flood. Everything killed. | 1,027 |
| Four nodes of 0.3.0 | 5961 | Upgraded one at a time, with one going back and forth. Then two killed, and a disk from before the upgrade. | 5,602 |

## The promises

| promise of the requirements or the manual | checks | broken |
| --- | --- | --- |
| Saved: seqs have no gap or reuse, and follow real time | 14,762 | 0 |
| One prefix: searches with totals and facets; gets; exports, 25 of them over 20 s | 44,949; 9,289; 317 | 0 |
| A token's write is seen; `fresh` has every acknowledged write | 9,551; 18,941 | 0 |
| A cursor or `at` keeps its snapshot; `snapshot_expired` is not early | 13,308; 71 | 0 |
| Lag is bounded | 9,622 | 0 |
| A repeated request has one answer in one snapshot, on any node | 7,082 | 0 |
| A key has one final answer | 20,458 | 0 |
| `missing`, `stale`, `matched` and `rejected` are right; a 412 had its cause | 14,762; 338 | 0 |
| `since` brings a copy to its snapshot, and names only what was written | 1,041 | 0 |
| Every refusal is a documented one | 96,696 | 0 |
| A backup that verifies can be restored into any number of partitions | 5 | **1** |

The checker caught each of 12 doctored records, such as a hit given twice, a lost put, a stale `fresh` read and a feed without its deletes. The doctoring script first found nothing to spoil in two of the records, and was mended.

| longest gap in writes, with the clients' own timeouts of 3 s | seconds |
| --- | --- |
| No fault; the upgrade | 4.5; 2.0 |
| Nodes or a zone killed | 4.7 |
| Nodes or a zone paused or cut off | 5.6 |
| A builder without standbys; everything restarted | 17; 21 |

So these runs do not show the manual's 3 s, which it promises only with cores to spare.

## Releases, old bugs, text and files

| check | commit | verdict |
| --- | --- | --- |
| Crashed directories and backups of 0.1.0, 0.2.0 and 0.3.0, the backups into one and three partitions | `634fc0ba` | Listings, pages, keys, tokens and versions are whole. |
| 0.3.0's Java client, commands and `curl` examples, on an upgraded cluster | `634fc0ba` | They work, but for four that the upgrade steps name. |
| `bin/tessera demo` in a fresh clone | `634fc0ba` | It serves, and Ctrl-C stops it. A first try had inherited an ignored SIGINT from the tester's shell. |
| Twelve scripts of 0.3.0's losses and outages | `23236df0` | Seven hold as written. Two lack a key on `PUT` and three expect two standbys, both documented changes. All five hold once ported. |
| 69 written cases of spellings, synonyms and highlights, and some 370 queries on Wayfair's titles, with one and three partitions | `23236df0` | All hold. More data or a new rule took no hit away. |
| 47 files, two written by SQLite and the rest made to look like other programs' | `23236df0` | Each is stored as it says or refused with a cause, but for the last find below. |
| `since` across large writes by filter, a new field, a restart and a restore | `23236df0` | It holds. |

Only documents differ between those two commits.

## Finds

| find | outcome |
| --- | --- |
| With `--keep-changes` and partitions, a backup taken in the midst of a round restored only into the same number of partitions. Any other got "ids-4-354 is damaged: another group takes it". `Repartition` left out the open round's run of ids, without which its image cannot be read. | Mended in `1d7aa7d7`. The backup itself is sound. It is the kind of [an earlier bug](../bugs/backup-with-open-round.md). |
| A primary that had been cut off and replaced logged that writes were lost, and asked for a restore. None was. | Mended in `aee3dd46`. The case on real processes failed before and holds now. |
| A node with a disk from before the formats rose refused `invalid=skip` and settling with a final 400, even for batches that had committed. | Mended in `04e373f5`, and shown in the same way. |
| 0.3.0's `tessera set` cannot show an upgraded cluster's limits. | Not mended. The upgrade steps now say so. |
| `import` drops the spaces at a cell's ends, and takes `sqlcmd`'s row of dashes for a listing. | Not mended, and taken out of the check. The manual now says the first. |

## Earlier mysteries

- **An export that failed with no fault** did not recur. These catalogues had about 50,000 listings, so that says little about 400M.
- **The 15 s of silence and the takeover of 31 s** may have recurred once, on `b0401fef`, with some 20 JVMs on four cores. Writes stopped for 34 s and reads for 8 s, and no answer was wrong. Both takeovers had ended within about 3 s.
  The survivors then stood still for seconds at a time, and two live leaders were deposed. The tester first blamed those deposals, but the first came 17 s into the stop. Why the nodes stood still is not proven.

## Review of changed tests

- `e68165ec` only tightens. `c0994d48` changes when a node polls and not what it needs, and its test fails when the fix is taken out.
- Every change to an existing test, checker or simulator from `b0401fef` to `691a481e` was read. No fault test was eased. `691a481e` accepts more refusals, but only those that a committed state explains.
  `RefinedSearchesTest` now gives the default schema a quarter of its seeds.
- `LostRecordIT` had grown weaker without an edit. With groups of four its replica had become a standby, so the stale primary had a member to wait for. `aaebcd4c` adds a fifth node, and another model read that change.

## Not covered

There was no power loss, TLS, object store, full disk or forced recovery, and rates were a few thousand updates a second at most. Hits in the caches were provoked but not counted.
The model knows which listings `relevance` may return, and their order was only compared between answers. The simulator's seeds and `bin/test` were no part of this check.

## After the last fixes

The simulator ran 20,000 new seeds from 7,000,000: 12,000 of `cluster`, 3,000 of `partitions`, 1,000 of `changes` and 4,000 of `store`. On `23236df0` four failed.
Two showed a fault of the checker, mended in `691a481e`. Two showed that [`recover` gave up at damage that could be mended](../bugs/recover-ends-at-mendable-damage.md).
On `1d7aa7d7`, the last change to code, the same 20,000 passed. No further range was tried.

Two of the recorded runs were repeated on `1d7aa7d7` with the tester's scripts and new seeds, at a load average of up to 92. Each ended by restoring a backup.

| run | seed | batches | searches | exports | promises broken |
| --- | --- | --- | --- | --- | --- |
| One partition, six nodes | 32078 | 3,055 | 7,771 | 53 | 0 |
| Three partitions | 16661 | 1,306 | 7,832 | 61 | 0 |

Kills, pauses and cuts stopped writes for at most 3.1 s, apart from a builder with no standby and the restart of everything.

Another model read the last three fixes, and found no way for them to lose data. It also read `9f18b886`, which changed the timing of `SlowBuilderIT` after a failure: the builder now runs 19% of the time in place of 11%, and is warmed first.
It judged the old test wrong, since it could starve the builder into silence and so into an ordinary takeover, and the new one as strict. That test no longer covers a cold, starved builder.

# Old bugs, old data and the old manual on 0.6.0

A model that wrote none of the code ran these checks on release archives, as separate processes. No bug that had been fixed is back.
It found two things that the changelog lacked, and that it now has. Each trial ran once unless a repeat is named.

## The scripts of earlier bugs

These are the scripts by which earlier testers, also models, showed the bugs of 0.4.0 and 0.5.0. They are not in this repository.
All but the last group ran on `98f31971`, on a host with two to seven times as many runnable threads as cores.
After the first cases, the launcher named an archive of shared classes, so that JVMs start sooner. The jars were unchanged.

| group | cases | hold as written | the rest | again on `7b92ffbb` |
| --- | --- | --- | --- | --- |
| Losses, of 0.4.0 | 38 | 37 | 1 holds once ported | 11 of 11 hold |
| Text, of 0.4.0 | 22 | 22 | | all hold |
| Promises, of 0.4.0 | 17 | 17 | | |
| Outages, of 0.4.0 | 36 | 34 | 1 holds once ported, and 1 cannot tell | |
| Wrong writes and pages, of 0.5.0 | 11 | 11 | | all hold |
| Variants, of 0.5.0 | 2 | 2 | | all hold |
| Languages, of 0.5.0 | 6 | 6 | | all hold |
| Brokers and object stores, of 0.5.0 | 10 | 9 | 1 cannot pass | |
| Slow and starved leaders, of 0.5.0 | 3 | 3 | | ran only there |

| case | what happened | verdict |
| --- | --- | --- |
| `recover-during-reindex` | Three times it never reached its trigger. It gives a re-index 8 s, and in the run whose files were kept, that was still writing. 0.5.0 reached it. | Its text is all codes: see below. With letters for the digits, it reaches the trigger and holds. |
| `slow-filter-never-commits` | Its load timed out, and on a second try got `too_large`, which 0.5.0 does not give. | The same cause. With the same listings in batches a quarter as large it holds: the write took 42 s, against 15 s on 0.5.0. On crowded cores that port ran out of its 60 s, but no try was settled, which was the bug. |
| `floor-outlasts-poll` | The poll took 169 s, and the bug needs 300. | It cannot tell, as on 0.5.0. |
| `s3-single-sign-on` | It exits with 1. The SDK now loads the profile, and asks for `aws sso login`. | The script never logs in, so it cannot pass. No backup has been taken with a real login. |
| Two of `lost-record-two-primaries`, one of `builder-takes-other-partitions-lines` | Their nodes did not serve within 120 s. A cluster of 0.5.0 took as long to start on those cores. | Crowding. Each holds on a second run. |
| `builder-waits-for-its-own-heap` | A batch of its set-up timed out. | Crowding. It holds on `7b92ffbb`, by itself on four cores. |
| `starved-leader-keeps-role --builder` | On seven shared cores its calm p99 never fell under 120 ms, so it did not begin. | Crowding. It holds on twelve, which were not quiet either. |

The last group asks for twelve quiet cores and never had them. In each case the leader was replaced, and no fresh read failed at the other nodes in the last 25 s.
The three Kafka cases first failed for want of the broker's jars, which was the tester's mistake. No case was run with its trigger left out. One case of a stated limit, `old-disks-lose-write three`, ran by accident, and shows as it did on 0.5.0.

### Text that is all codes costs more

Both ported scripts fill descriptions with words such as `w1234 w2468`. Analysis 6 also indexes [every run of such groups](../bugs/words-missed-in-other-languages.md).
`Document.buildBytes` for 10,000 listings of 40 words:

| text | 0.5.0 | `7b92ffbb` |
| --- | --- | --- |
| Prose | 42.4 MiB | 42.8 MiB |
| Codes | 82.3 MiB | 208.8 MiB |

So a batch of parts lists that 0.5.0 took can now get `too_large`. The refusal is clear and changes nothing. That entry measured at most 0.2% more words on real catalogues, so the rule was left alone.
The first guess was the headline's tokens, which explain only the 1% for prose.

## Earlier releases' data

In CI, `EarlierReleasesIT` opens the directories and restores a backup of all five releases, and `ReleasedDataIT` and `ReleasedDataTest` open their frozen files. This check did not run those.

[`earlier.py`](../../experiments/release-check/earlier.py) had each release take 24,000 puts, patches and deletes, with a backup on the way, and killed it. `3657139`, `7a438ea` and `b0245f45` had one partition, and `b0401fef` and `ddf90802` two.
On `98f31971`, every node's export and search equalled the model's 4,167 listings, and did again after a further write. Each backup restored its 4,095.

## An upgrade under load

[`upgrade.py`](../../experiments/release-check/upgrade.py) follows the manual from `ddf90802`, with two writers and two readers. Each batch adds to a counter, so a repeat shows.
After the rise it re-indexes, adds and searches a vector field, kills every process, and exports from every node. Each read is fresh, and is compared with a model at its snapshot.

| commit | partitions | batches | reads | wrong | refused as `lagging` while upgrading | slowest write while upgrading |
| --- | --- | --- | --- | --- | --- | --- |
| `98f31971` | 1 | 2,002 | 2,611 | 0 | 23 | 1.6 s |
| `98f31971` | 3 | 1,173 | 2,330 | 0 | 21 | under 7.8 s, on crowded cores |
| `75a96814` | 3 | 2,155 | 3,327 | 0 | 5 | 2.1 s |
| `75a96814` | 1 | 2,846 | 3,353 | 0 | 3 | 0.8 s |

The readers chose any node, even one that was stopped or starting. Every batch was acknowledged in the end. With one batch taken out of the model, the checker called 38 or more answers wrong.
A first run had three wrong answers, all the last exports, since the model did not scale a vector as the manual says. It was run again with a vector that needs no scaling.

## The manual of 0.5.0

[`manual.py`](../../experiments/release-check/manual.py) runs its examples of requests, and its commands for one machine, on `ddf90802` and on `98f31971`: 61 steps, on 600 listings.
The outputs differ only in tokens, times, progress, the order of headers, the sizes of backups, `"analysis": 6`, one more limit and two more metrics.
No option of a command is gone, and no public member of the Java client. The manual's Java examples, compiled for 0.5.0, give the same results with either release's jar.

**After the rise, 0.5.0's `backup take` fails** with "ids-1-39 is not the name of a node's file". It left a directory of newer backups unchanged, even with `--keep 1`.
The upgrade's steps replace the commands only after the rise, so a scheduled backup can fail in between. Its `search` and `export` fail under analysis 6, as the manual says.

Its Kafka, S3, proxy, benchmark and multi-machine recipes were not run here.

## A fresh clone

On `98f31971`, `bin/tessera demo` built the project, loaded 100,000 listings and was ready in 129 s, with Maven's cache already filled. Its six requests and the dashboard's page answered,
and Ctrl-C ended it with 0. The README's first example found its kettle. `bin/test` was left to CI.

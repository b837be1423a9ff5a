# Merge copies beside the log

With 12 replicas on separate machines at 60,000 updates/s, acknowledgements took 124 ms at p99 and freshness 229 ms. On one
machine both were about 40. The suspects were the second hop, syncs, collection pauses, the network and merge copies.

## Where the time went

We ruled most out with one run's counters. No pause of the JVM was over 16 ms, a synced write of 512 KiB took under 2 ms, no
machine had more than two of its eight cores busy, and a round trip took 1 ms. But one stream from the primary carried only
64 to 158 MiB/s, depending on the peer, and each replica needs 47 to 58 MB/s. On a link that full, whatever is queued is paid for by
the next record, and we queued a lot:

- Three copies with a window of 4 MiB each: 12 MiB, or 170 ms of such a link. Their separate connection does not help, since
  the queue is the link's.
- Merges of up to 4 MiB rode inside the log: 55 ms on each of two hops.

## What we tried

Each row is one run of 35 s, from 1M listings, on the same 13 machines with the same primary.

| largest merge in the log | window of a copy | ack p99 ms | searchable p50 / p99 ms | segments |
| --- | --- | --- | --- | --- |
| 4 MiB | 8 chunks of 512 KiB | 69 | 64 / 193 | 28 |
| 512 KiB | 8 | 59 | 48 / 171 | 45 |
| 4 MiB | 2 | 75 | 55 / 199 | 33 |
| 512 KiB | 2 | 47 | 42 / 119 | 45 |
| 512 KiB | 1 | 43 | 36 / 106 | 44 |
| 4 MiB | by delay, offers at once | 55 | 38 / 946 | 28 |
| 512 KiB | by delay, offers at once | 42 | 35 / 320 | 30 |
| **1 MiB** | **by delay, offers at once** | **35** | **33 / 99** | 35 |

Neither change helps alone, because either queue is enough to make the tail. That explains an earlier trial, which shrank only
the window and gained nothing.

The last three rows also have other work on the write path, and the machines' hosts were quietest in the last. The p99 of 946
comes from three stalls of a second, in a run during which 300 other machines were removed from the same network. We have no such
excuse for the 320. So the choice of 1 MiB over 512 KiB is not shown by these runs; it makes fewer files.

Feeding all twelve from the primary, to save the second hop, lost 60,000 updates to refusals within ten seconds. We did not
finish that run.

## Why not just a window of one

It would carry 6 MB/s over an 80 ms link. `ship.Window` starts at one chunk and grows while chunks arrive within 4 ms of the
quickest. A busy CPU looks like a queue and holds it at one, so two cases take the full window regardless: a file for which the
log is waiting, and a backlog of nine files.

## The cost, and its cure

More merges became files, and each file waited for a heartbeat at every level on the way down and again on the way up. The
inputs stay searchable meanwhile, so searches met 44 segments where they had met 28. Offers now go down at once: the
parent answers the child's last probe a second time, which needs no new message and can only understate freshness. The news that
a subtree holds the file goes up within a tick.

## Smallest first starved the rest

A replica fetched its three smallest offers first, so that no small merge waited behind a large one. The scenario of a standby
whose file link carries half of what the merges make then failed after an unrelated change of timing, and under other seeds it
turned out to fail 10 times in 16. A trace showed why: files of 3.3 KB waited five seconds while a stream of 2.8 KB files passed
them. Their inputs kept the merge debt up, so the primary shed writes until its patience ran out, logged five merges at once, and
the standby never recovered. Each overtaking also threw away a chunk that was already on the wire.

| order of copies | seeds in which that standby fell behind |
| --- | --- |
| smallest first | 10 of 16 |
| the oldest, then smallest first | 5 of 24 |
| **the oldest, then by powers of two of whole chunks, oldest first within each** | 0 of 40 |

With the last, half a link was mostly enough with no shedding at all, so the scenario that wants shedding now gets 35%. There a
second waste showed: a chunk was asked for again after 500 ms, on a link where each took longer. A transfer now starts with twice
the last chunk's wait, which took the failures at 35% from 5 seeds in 20 to 1. The band between needing no help and being beyond
help is narrow, about 30% to 45%: at 35%, 2 seeds of 30 still lose the standby.

## Copies of a large catalogue

Two faults showed only when a copy lasts minutes.

- A file that the peer retired before its turn started a new round, and the ninth round is the pinned one however much is
  lacking. We found this by arithmetic: at 400M listings a large segment is retired about every minute and a half, and a copy takes
  twenty. The round now goes on without that file.
- A replica on a link slower than the stream filled a 24 GB disk with an index of 4 GB. It had fetched merge outputs ahead for
  five minutes, and kept them all while it copied. A copy now drops whatever its peer no longer lists.

## A link that is barely enough

A later set of 13 machines fell into two groups: 200 to 350 MB/s within each, and 62 to 76 between them, with BBR or CUBIC, and little more with three
streams. Four replicas were on the far side, and the stream is 50 to 60 MB/s. Under 150,000 searches/s, two of them stood still for 9 and 10 s at one record,
then took 20 s to catch up, and 8% of all searches were refused. Their disks synced 2.7 GB/s, so it was the link.

The record was a `MERGE` of 600 MB. The gate gave replicas eight times as long as the first standby had taken, but that standby had a link five
times as fast, and a slow link has only its spare fifth for the file. Now the three largest offers also get the time that they take at 8 MiB/s. Only three do, so that
one replica cannot pile up enough merges to shed writes. In the next run one replica still stalled, and 1.5% were refused. It lacked nearly the whole file, which fits the starvation of large
files by small ones that was fixed afterwards (`cee2702`). We moved the servers to the near machines, and have not run both changes on the slow links. These graces later proved to cost everyone segments, and [were cut](shipping-merges.md#slow-replicas).

On the near machines the earlier 124 and 229 ms became 35 and 91 ms, over ten minutes and with 75 times the searches. Code and machines both differ, so
that does not say which did it.

## Stalls every 30 seconds

In that run search p99.9 was 85 ms against a p99 of 9. The slow seconds came 30 s apart, the same on every driver, and acknowledgements often slowed with them.

| guess | test | search p99.9 |
| --- | --- | --- |
| Pauses of the JVM | Logged every safepoint. None was over 30 ms once the load had ended. | |
| Exports starting | They start every 30 s too, but 10 s away from the stalls. | |
| The kernel writes out 30 s of a replica's unsynced log, 600 MB, at once | `vm.dirty_background_bytes` of 8 MB, for 100 s | 58 to 68 ms, bursts still there |
| The same | Replicas synced their logs every 4 MiB, for 95 s | 83 to 101 ms, bursts still there |

We were sure enough of the last to write it before the trial above it had finished. It gained nothing, and was dropped. What is left is the hosts' own write-back of
the virtual disks, which we cannot see. Real disks would settle it.

## A crippled standby that nearly kept up

Once merges were shipped as recipes, a standby with a fifth of the file link that it needs was no longer given up within the scenario's 10 s, but
after 12 to 19. We first crippled it further in the test, which hid the cost. A trace showed it: writes were shed for 45 to 49% of the time, just inside
the limit of a half, and patience came back the moment that it had run out. Making patience return only at 20% was not enough alone, since the limit
was reached too late. With that and a limit of 40%, the scenario passes in its first form. The price is that a standby at 50 to 60% of the other's pace now leaves the group.

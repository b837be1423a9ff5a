# Judging a leader by its commits

**Problem.** A node with a slow or full disk answers every heartbeat. So it kept its role, and its builder said that it could commit while the cluster's only round waited.
See [the slow builder](bugs/slow-builder-keeps-role.md) and [the full standby](bugs/full-standby-stalls-all-partitions.md). Neither rule below is one of safety: any node may claim at any time, and a batch can be refused until its round is logged.

## Who hands over

| option | verdict |
| --- | --- |
| The primary compares the builders' votes, as in `58ce59d5` | Read, and not brought back. It needs three votes in 5 s, which a builder with syncs of 3 s never casts. It waits 50 s, ends in a handover that must drain within 5 s, and cannot judge the primary. |
| A lower limit on one sync | Reasoned. One hiccup would cost a takeover, and disks that are all slow would pass the role round. |
| **Each node measures its own waits, and a leader compares them with its standbys'** | Built, as `StallMeter`. They sync the same log, so nothing need be scaled by work. It adds a member to a report, which 0.4.0 ignores. |

A leader is slow if a sync or its loop was over 200 ms late for a third of the last 20 s. It gives way if two standbys wait under a quarter as long: with one, the successor's commits would wait as before.
It gets 2 s to drain, and is then replaced anyway. The first meter read `LocalNode.now`, which skips the time for which a process stands still, and so missed a stalling loop.

## Who is refused

| option | verdict |
| --- | --- |
| A shorter limit on a vote | Reasoned. A large batch may need longer to index, and would never commit. |
| Refuse once the oldest uncommitted record is 3.5 s old | Tried. With syncs of 3 s, other batches took 6.6 s, since one waits out the round before its own. It would also refuse nearly everything where all syncs take 2 s. |
| **Two levels** | Built, as `CommitPace`. A group that commits nothing for 3.5 s has its batches refused. One that is only slow has them refused once two rounds together have held up, for that long, a batch that needs no slow partition. |

Pieces of a record that keep arriving count as progress, and each 16 MiB that are uncommitted add a second.

**Not covered.** A builder whose indexing hangs while its syncs and its loop are sound still holds a round for up to 60 s. So does a builder of 0.4.0.

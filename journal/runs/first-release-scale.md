# Scale

What a cluster does across machines: its top write rate on 13, and up to a thousand nodes. [Growth](first-release-growth.md) covers larger
catalogues.

The machines are virtual, with AMD EPYC cores and 4 GiB for each, on hosts with other tenants. Their network is a tunnel that uses
their own cores, with a round trip of about 1 ms. There was no TLS. **Each figure is from one run.**

These figures are on the `reference` workload, and of release 0.1.0 unless they say otherwise. [Performance](performance-0.2.0.md#thirteen-machines) has 0.2.0 at production rates, through
overload and faults.

## Writes with twelve replicas

A primary and 12 replicas had 8 cores each, 4M listings, and 200 to 350 MB/s between all but one of the pairs that we timed. Over ten minutes at 60,000 updates a second, each
replica was shipped 995 bytes an update.

The top rate was measured with no searches, for 45 s after 20 s of warming. The code is `9c16e8c`, with a periodic sync of replicas' logs that was not kept.

| | `--updates max` | twice that: `--updates 530000 --batch 1000` |
| --- | --- | --- |
| Updates taken a second | 265,000 | 263,000 |
| Batches refused, and a refusal's p99 | 2.2%, 38 ms | 50%, 22 ms |
| Acknowledgement p99 of the rest | 189 ms | 320 ms |
| Send to searchable on the worst replica, p99 and at worst | 246 and 624 ms | 371 and 439 ms |
| Replicas that refused reads | none | none |
| The primary's cores, and its heap's growth | 4.0 of 8, none | 4.3 of 8, none |
| The primary's outgoing bytes, to four children | 727 MB/s | 724 MB/s |
| Segments early and late | 83 and 91 | 74 and 88 |
| Wrong answers | 0 of 1,000 | 0 of 1,000 |

The primary's cores are not the limit here. The network probably is: each child takes 180 MB/s of a link that carries 200 to 350, and merges wait for
their copies. These runs are too short to show that merge debt is flat at this rate.

## Up to a thousand nodes

Each node has one core, 50,000 listings and 1,000 updates a second, which is about 1.3 MB/s on each link. A client on the same core asks it 200 searches a second, and for 35 s as many as it
can. [`experiments/ladder`](../../experiments/ladder) runs one part for each node, by a fixed timetable of four minutes, and `report.py` sums up. The code is `59004f0`.

    experiments/ladder/ladder.py --part N --places FILE --start UNIX_TIME --home . --data DIR --out DIR --queries FILE

`--queries` has one search's JSON a line, as in the `search` members of `tessera-bench workload queries`. One 8-core machine held the three coordinators, the driver and one leaf. Up to 286, every other node had a machine of
its own. **The 1,000 nodes were on 375 machines**, since no more could be had: 714 more, all in the two lowest levels, were on 8-core machines, each pinned to a core of its own. The first
primary was on the same machine in every run.

| nodes | target | 13 | 100 | 286 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| Levels below the primary | | 2 | 4 | 4 | 5 |
| The primary's cores | 1.5 times those at 13 | 0.36 | 0.50 | 0.36 | 0.34 |
| Its outgoing MB/s | the same | 5.6 | 5.7 | 5.1 | 5.1 |
| The busiest coordinator's cores | | 0.006 | 0.010 | 0.017 | 0.051 |
| Send to searchable, in the median second and at worst, ms | p99 1,000 | 29, 161 | 68, 119 | 47, 115 | 70, 206 |
| The same with searches flat out | | 36, 205 | 48, 156 | 89, 118 | 60, 844 |
| Searches a second in all | | 211,000 | 2.0 million | 5.8 million | 20.2 million |
| For each node searched, against 13 | 90% | 100% | 106% | 106% | 106% |
| All start at once, empty: all serve after | 60 s | 4 s | 4 s | 5 s | 6 s |
| Primary killed: a new one after | | 0.4 s | 0.5 s | 0.5 s | 1.0 s |
| The longest send to searchable then | 60 s | 1.3 s | 2.7 s | 2.8 s | 6.3 s |
| A tenth killed: the longest send to searchable | 60 s | 255 ms | 119 ms | 145 ms | 291 ms |
| The last change of parent, after either | 60 s | 16 s | 18 s | 18 s | 18 s |
| The new primary's cores in the 25 s after the failover | no storm | 0.59 | 0.58 | 0.52 | 0.65 |
| A paused leaf's pin expires after | | 17 s | 17 s | 17 s | 17 s |
| All killed and started at once: all serve after | 60 s | 7 s | 8 s | 9 s | 27 s; see below |
| Wrong answers, of those checked by the oracle | none | 0 of 1,439 | 0 of 1,479 | 0 of 1,439 | 0 of 1,439 |
| Nodes compared, all alike | | 13 | 100 | 286 | 100 |

- Send to searchable is each second's longest, over all replicas. There are too few probes for a p99: 23 a second at 13 nodes, and 3 at 1,000. The steady rows cover 35 s. In the first ten
  seconds after the load, with every JVM cold, the longest was 0.7, 1.0, 4.8 and 2.4 s.
- Searches do not cross the network, and the catalogue is tiny, so that row shows only that a larger tree costs a node nothing. The surviving nodes refused none of them, but for four when a tenth of 1,000 died.
- The paused leaf was reading an export. When it woke, the export ended with `snapshot_expired`.
- Nodes are compared by a hash of a whole export and 200 searches, once the writes have stopped.

### 0.2.0 at 286 nodes

**One run of `2c17f893` was worse than the one above.** The machines were not the same ones, and 0.1.0 was not run on them, so we cannot say how much is theirs.

| 286 nodes | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| Loading 50,000 listings | 15 s | 35 s |
| The primary's cores, and its outgoing MB/s | 0.36, 5.1 | 0.64, 4.0 |
| Send to searchable, in the median second and at worst, ms | 47, 115 | 310, 5,130 |
| The same with searches flat out | 89, 118 | 262, 642 |
| Searches a second in all | 5.8 million | 1.5 million |
| All start at once, empty: all serve after | 5 s | 11 s |
| Primary killed: a new one after, and the longest send to searchable | 0.5 s, 2.8 s | 1.2 s, **12.2 s** |
| A tenth killed: the longest send to searchable | 145 ms | 642 ms |
| The last change of parent, after either | 18 s | 18 s |
| All killed and started at once: all serve after | 9 s | 19 s |
| Answers that the driver called wrong | 0 of 1,439 | **9 of 1,439** |
| Nodes compared after the restart, all alike | 286 | 284 |

- The load ran late, so the first rows were measured on colder JVMs than before. For the same reason the comparison before the restart met the last writes, and says nothing.
- After the failover the new primary had up to 676 sockets, and acknowledgements took up to 12.8 s. The cause is not measured.
- The driver printed three of the nine. In each, a word that no listing has found one listing, where the driver expected none. That is what the search does [by splitting words](../manual-0.5.0/text.md#joined-and-split-words),
  which the driver's sample of the catalogue could not predict. We have not confirmed that for each of them.

### Restarting a thousand

**On `59004f0`, restarting all of 1,000 nodes at once failed**: in 75 s no primary was chosen. The 27 s is from the same disks with today's timings, in a run of that step alone. One member
of the group was still crowded by over a thousand connections for a while; the [journal](../relay-tree.md#a-restart-that-never-ended) has the rest.

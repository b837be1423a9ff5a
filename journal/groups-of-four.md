# Groups of four, zones, and reads without standbys

**The problem.** A commit was on the primary and on either of two standbys. With the primary and one standby gone, the other could not show that it had every write, and the
cluster waited for an operator. A primary without standbys also stopped all reads, though nothing could have changed.

**The decision.** A commit needs two of three standbys, or one of fewer. The rules come from a model that was checked beforehand. Each of its weakenings has an entry
in `weakenings.txt`, and a scenario that catches it.

## Choices

| question | chosen | instead of, and why |
| --- | --- | --- |
| Where is the size of a commit set kept? | It follows from the number of standbys. | A member of the record, which 0.3.0 would drop when it rewrites one. No state needed a second number. |
| Who commits during a change? | A commit set of each group | Only the standbys that both groups have, as before. Growing from one standby to three, those are no commit set. The rule that one standby always stays could then go. |
| From when does the new group hold up commits? | Once a commit set of it has synced what was committed at the proposal | At once: a new standby's first sync then stalls writes. Only from the compare-and-set: under load it might never get level. |
| Where do standbys stand? | At most one beside the primary, and otherwise evenly | All outside the primary's zone. Of three zones one would then have two, and its silent loss would stop writes for 2.5 s, where it now cost 0.2 s. |
| A third standby that is far or full? | Only if two are near and have room | Always: every commit would pay the long round trip, or only deletes would be taken. |
| When does a node seal itself? | After 1 s alone, if fewer than two others are registered | Whenever it is alone. A new primary that is cut off from its peers would then lock out a healthy rest. |

## What was wrong at first

- **Any log that reaches the seal was evidence,** as in the model. Such a takeover fences nobody in particular, so after a lost record nothing could show that the sealed roster
  was the newest. One seed had both nodes back with their disks, waiting for a new cluster. The seal now keeps the former members, and a takeover needs one of them or the sealed primary.
- **Any two restarted members were evidence,** as in the model. Two standbys with old disks then lost a saved write while the primary was only off, which a group of three survives.
  One of the two must now be the primary. [The review](review-of-changed-tests.md#groups-of-four-and-partitions) has the options.
- **Late news of a change of standbys counted as a sign of life.** In another seed the primary died 8 ms after a change. The candidate read that roster just before its claim, and
  began its 1.5 s again. Only a new epoch or its first group does that now.
- **Two standbys that are stuck seem level,** since they stop the commit point that they are measured by. Dropping their records does not show this, but a quota on both does.
  They are also compared with the furthest standby.
- **Standbys that cannot hear each other.** Hearing any one other is enough to lose the primary, but not a second node. Each now reports whom it misses, and the survey tries every loss.

## What it costs

Two clusters of four nodes ran side by side on four cores of a crowded machine, with one shared disk and at first beside another test. One was built with two standbys, and so had a plain replica.
One client wrote to each in turn, for 12 s a row. The times are in ms.

| listings in a batch | writes to each | median, two copies | median, three | p90, two | p90, three |
| --- | --- | --- | --- | --- | --- |
| 1 | 128 | 22.7 | 24.0 | 36.1 | 40.7 |
| 1 | 158 | 15.3 | 15.5 | 23.7 | 26.6 |
| 1 | 161 | 12.2 | 13.4 | 20.9 | 20.3 |
| 500 | 86 | 37.8 | 43.5 | 63.2 | 68.3 |
| 500 | 80 | 39.4 | 41.1 | 63.0 | 73.6 |
| 500 | 127 | 19.7 | 20.7 | 38.2 | 39.5 |

That is 2% to 15% of the median. The samples are too few for a p99, and neither separate disks nor 60,000 updates a second were measured.

- After a power cut of the whole group, any one standby may stay away, but not the primary.
- A primary that vouches by the record opens five sessions a second on each coordinator.
- The top of the relay tree has one plain replica in place of two, so in a cluster of 13 a standby relays.

## Fault runs

Six nodes, three coordinators and the driver shared those four cores, under 500 updates a second. Each figure is one playing. No other node refused a read.

    bin/tessera-bench faults --dir D --updates 500 --reads 50 --repeats 2 two-nodes zone

| write gap, in seconds | killed | silent |
| --- | --- | --- |
| `two-nodes:primary` | 0.62 | 2.26 |
| `two-nodes:standby` | 0.24 | 2.54 |
| `zone:primary` | 1.11 | 2.52 |
| `zone:standby` | 0.15 | 0.20 |
| `zone:coordinator` | 1.63 and **5.59** | **3.04** and **3.07** |

The first four rows were one run, whose 11,799 batches and 12,974 reads broke no promise. The last row shared its cores with a second cluster, and was stopped before its history had been checked.

It misses the limit of 3 s, and needs a run on free cores. In the playing of 3.04 s the coordinators had a leader 0.4 s before the takeover began, so their election was not the delay.
The poll before a claim always waits 350 ms for the silent nodes. Ending it sooner was tried, below.

## A gap of 3.65 s that was not the takeover

`FaultsIT` once failed at `two-nodes:primary`, with a write gap of 3,651 ms and a slowest write of 5,979 ms, on a very crowded machine. The first guess was that the takeover
had waited for the dead standby. The nodes' logs say otherwise. The driver sends about 50 batches a second.

| seconds after 15:20 | what the logs show |
| --- | --- |
| about 13.1 | The primary and a standby are killed. The time is inferred from the 300 ms of silence that follow. |
| 13.485 | The poll has ended, with all four other nodes agreeing. |
| 13.592 | The other standby is fenced. |
| 13.833 | The new group is listed, about 0.7 s after the kill. |
| 13.3 to 19.1 | Snapshots go from 851 to 1134, 49 a second. The log gains 203 records by 17.4, so the batches did not come in one late burst. |
| about 19.1 | The driver's hold of 6 s ends. It restores the old disk and starts two JVMs, which log their first lines at 29.9 and 31.4. |
| 20.2 to 26.2 | Snapshots go from 1162 to 1271, 18 a second, under one primary. Searches on all four nodes take up to 0.9 s, and the primary takes a zone on its own machine to be far. |
| 26.2 to 27.0 | The backlog of 244 batches commits. |

So the gap most likely lies in the slow stretch, whose length matches the slowest write, and every sign there is of too little CPU. That is not proved. The driver does not
say when its longest gap began, and the snapshots never stood still for 3.65 s. The gap is taken between answers as the driver receives them, so part of it must have
been spent after the commit, in a node or in the driver.

No step waits for a killed standby: the poll excuses a node that has hung up, fencing ends on evidence, and the first group is made of nodes that already follow.
Only silent nodes cost the whole poll. The table has one simulated playing for each figure, of six nodes that lose the primary and a standby.

| the poll before a claim ends | gap, killed | gap, silent | a primary and a standby stand still for 1.7 s |
| --- | --- | --- | --- |
| when all have answered or hung up (kept) | 0.25 s | 2.05 s | It keeps its place. |
| as soon as it has evidence (`5e94cd74`) | 0.23 s | 1.66 s | It is deposed. |
| only when all have answered | 0.60 s | 2.05 s | not played |

The early end lost. A silent node and a slow one look the same, so the 0.39 s that it gains is the time in which a live primary, or a standby that hears it, can object.
`GroupOfFourTest` now has a scenario against each of the two other rows.

# The coordinator: ZooKeeper, reached through sessions that last one call

## The problem

A takeover needs two compare-and-sets of one small record, and writes must resume within a second of a primary's death.
The machine that took the primary down may have held a coordinator too. So what matters is not ZooKeeper's throughput,
but how soon a client gets an answer after the ensemble has lost its leader, and that the record never goes back.

ZooKeeper itself was chosen at the outset: it embeds in the same JVM, and many operators already run one. No other
store was tried.

## Options, from the study made before the build

Three embedded servers in separate JVMs on loopback, sharing three cores with other work. Seconds from losing the leader
to a finished read and compare-and-set: median (worst), 3 to 8 faults a cell.

| tickTime x syncLimit | client | leader killed | leader frozen |
| --- | --- | --- | --- |
| 2000 x 5, the usual | Curator's default session | 1.2 (3.2) | 24.6 (27.5) |
| 200 x 5 | Curator, 4 s session | 1.0 (2.5) | 3.2 (4.4) |
| 200 x 5 | Curator, 1.5 s session; 1 in 6 expired | 1.1 (2.7) | 1.6 (3.9) |
| **200 x 5** | **a new session on every server at once** | 0.5 (0.5) | 1.3 (1.4) |
| 100 x 5 | the same | 0.5 (0.7) | 0.9 (0.9) |

The last row lost because one fsync of 1 s caused an election. The study also met four ways to be wrong, and each became a rule:

| seen | rule |
| --- | --- |
| Curator repeated a write that had landed, and the only writer got `BadVersion`. | No library retries on the record. |
| An empty member and a stale one voted the record back from version 6 to 1, for good. | `db.autocreate=false`, and so `--new`. |
| An *old* directory did the same, and nothing detects it. Versions then repeat, and Curator reads the old record with no error. | Compare contents as well as versions. Never restore a coordinator from a backup. |
| Sessions were silently cut to 20 ticks, and a member that had waited long took 19 s to join, against 1.7 s. | Set `maxSessionTimeout`, and cap the notification interval. |

## What the build added

Measured with three `tessera coordinator` processes on loopback, on 32 cores at a load average of 10 to 18, with a shared disk.
Milliseconds to a finished read and compare-and-set: median (worst), of 200 calls or 10 faults.

| client | no fault | follower frozen | leader killed | leader frozen |
| --- | --- | --- | --- | --- |
| Two rounds, at 0 and 500 ms, given up at 1.2 s | 12 (76) | 14 (23) | 524 (633) | 1,716 (1,736) |
| **Each server tried again 50 ms after it fails, given up at 1 s** | 13 (43) | 13 (14) | 498 (651) | 1,473 (1,475) |

The first was our reading of the study's "give an attempt 500 ms", and was 0.4 s slower than the study with a frozen leader.
The numbers suggest why: the call gave up at 1.2 s, the next one's first round met the election, and its second came 500 ms
later. Waiting for a server to refuse, and asking again at once, needs no guess at how long an election takes. It also lets
a slow fsync use the whole second. It is still 0.2 s behind the study, and we did not find out why.

Trying again looks like the retry that the study forbade. The difference is that every try reads first and writes only if it
finds the expected content, and that finding *our own* record at the next version counts as success. That was needed anyway:
the same write races itself through three servers, and at most one of them can win.

**Local sessions were tempting.** Every call opens three sessions, and each opening is a logged write. Local sessions would save
those fsyncs. But ZooKeeper's `sync` is not a quorum operation, so a leader that has been deposed without knowing it can answer
a sync and a read with old data. It cannot open a session. The waste is what made the read current. That rested on a setting which
an operator's own ensemble may have changed, so a read now begins with [a transaction of its own](assumptions.md).

**Cold code cost more than the network.** In a fresh JVM the first read took 67 to 136 ms, and the first read and write after that
60 to 95 ms, against 13 ms later. The first encoding, decoding and comparing of a record took 195 to 310 ms on a busy machine,
and the second 2 ms. A standby's first compare-and-set is the one that matters, so a node does that round trip as it starts.

With a real cluster of three nodes and a trickle of writes, the time from `kill -9` of the primary to the next acknowledged write
had a median of 649 ms and a worst of 803 ms over 10 kills, at a load average near 47. That was before the warm-up was added.
A coordinator took 93 to 101 MiB resident, and all three directories together 0.5 MiB.

## The registry

It is in no hurry, so it uses one lasting Curator session of 15 s. These were weighed, not measured:

- **Watches** would wake every node at every change, and a thousand nodes starting together make a thousand changes. Nodes poll
  the parent's `Stat`, which is one small call.
- **An entry per name** cannot show which entries changed, so each change would have every node fetch all of them. The entry's name
  holds the incarnation instead. It never changes, and is fetched once.
- **Two processes with one name.** "Replace any entry with my name" is right for a restart, and has two live processes evict each
  other for ever. A process now evicts only when it first registers. If it is evicted itself, it logs an error and waits for the name
  to come free. It does not exit: a mistyped command on another machine should not stop a primary.

## Other people's ensembles

On ZooKeeper 3.5.10, `init` succeeded, every node logged that it had joined, and no primary was ever chosen. The registry fetched
entries with a `multi` of reads, which came in 3.6, and the failure was logged only for debugging. Asking the server's version and
refusing was one way out, but servers often block `srvr`, and reads sent one after another without waiting cost the same round trip. So
3.5 now works, and `ReleaseIT` runs on it.

A read-only ACL was as silent, for a wider reason: every `KeeperException` counted as "no answer", to be tried again. The codes that
mean *the server answered, and will say so again* are now a `CoordinatorRefusal`, which `init` prints and a node logs every 30 s. Writing
its test showed a second fault: ZooKeeper checks the parent's ACL before it checks that a znode exists, so a cluster that had been
given its own `/tessera` under a closed root could not be created.

A record that is made read-only under a running cluster is still found only when the group next changes.

## Losing all three

Tried once on real processes: every coordinator stopped and emptied under a running cluster, a new ensemble, and `init --cluster-id`.
Writes went on meanwhile. The primary restored the roster 2 s after the new ensemble served, and a handover 26 s later worked.

## What is still weak

A call has one second, and a write needs two syncs of the ensemble's log in a row. Coordinators whose disk takes over half a second
for *every* sync would never finish one, so nothing could take over. They should not share a saturated disk with a node.

## A power cut that nothing else found

The first run on separate machines cut the power of two coordinators ninety seconds after they were created. Neither started again:
"No snapshot found, but there are log entries". ZooKeeper syncs its transaction log, but writes its snapshots without a sync, and
its first one was still only in the page cache. The nodes, whose own files were all there, waited for ever. No kill, no simulation
and no test on one machine could have shown it, since they all keep the page cache or replace ZooKeeper.

`zookeeper.snapshot.trust.empty` would have let them start, but it also lets a member that has lost a *later* snapshot vote with part
of its data. So `DurableData` syncs every snapshot, and the directory after each new file and each change of epoch. The same plan of
power cuts then passed. An external ensemble has the same window after it is first created.

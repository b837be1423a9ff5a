# Simulation

The simulator runs the store and the protocol that ship, on one thread, with simulated time, disks,
network and coordinator. A seed decides everything, so one seed repeats one run.

    bin/tessera-sim cluster --seeds 5000           # seeds 0 to 4999, a thread for each core and 500 MiB of heap
    bin/tessera-sim store --seeds 1000 --from 7000 --threads 4
    bin/tessera-sim cluster --seed 519             # one seed, with its trace

It exits 1 if a seed fails, and prints the command that repeats it. A run of 500 seeds or more also
fails if a required event, such as a takeover, a truncation or one kind of fault, never happened.

A trace has the faults, the coordinator's record, the writes and the nodes' own log lines, in
simulated seconds. A failure ends with where each node stood. Any change to the code gives a seed
another run, so keep a bug as a [scenario](#scenarios), not as a seed.

    10.983159        *** n2 is killed
    10.983159        *** n2 gets a disk that is EMPTY
    12.449267 n1     INFO Claiming epoch 3
    12.450819        the coordinator records epoch 3 claimed by n1, group [n2, n1, n5]
    12.574318 n4     INFO Following n1 from record 2:251

## The world

| part | what it does |
| --- | --- |
| loop | Tasks keep their order. A job runs after a random delay and its callback later still, so jobs finish in any order. A process can pause, sleep with its monotonic clock stopped, have its wall clock jump, or have one lane of jobs slow down or stall. |
| disk | A power cut keeps all, none, a prefix or a scattering of the unsynced writes and their pieces, and likewise of unsynced creations, renames and deletions. What a killed process left unsynced is still at risk in a later cut. Power can fail at the n-th operation. A sync can fail, and then leaves its pages in the cache, where no later sync finds them. A disk can fill, be wiped, roll back, or have a byte flipped. Mappings are native memory, so a use after unmapping fails. |
| network | Chosen packets are dropped, held, slowed or reordered: by sender, receiver, channel, size or kind. Two addresses can be swapped. A killed process's machine refuses connections, and so may a cut. A machine without power is silent, as is a process that has been paused for two minutes. |
| coordinator | A call can be refused, be lost, land without an answer, or land long after it failed. A server without a quorum shows an old record. A dead node stays in the registry for 15 s. |

## `cluster`

Each seed draws 2 to 8 nodes, zones, short limits, a tiny tuning, a load, and a few of the kinds of
fault in `Fault`. Faults strike for 8 to 25 s: at random times, just after the record changes, and at
either end of messages of chosen kinds. Sellers write with keys and retries, in some seeds with sums, preconditions, filters and restores, under a rising version floor; shoppers get and search
with tokens, `fresh` and `at`, and exports are read slowly and resumed on other nodes.
Sellers abandon some batches that time out. `WriteOrder` checks that none follows a batch that was sent well after its own client was last seen waiting.

Three seeds in ten start with a schema that lacks some of the fields which sellers write, and add them during the storm. Any
seed may add `note`, most of whose values fit no type, and may re-index for other types, a language or the other analysis.

One seed in ten starts on the oldest formats, and its nodes move between the last release and this one during the storm. No record or
segment may then be newer than the cluster's formats. All nodes then take this release, and a second storm begins as the formats rise.

Disk faults stay inside the [fault model](replication.md): a commit set with old disks has one that has lost nothing since it was listed. A disk that ever had a random byte
flipped counts as old. Any number may be empty, and any number may each have one byte flipped in a checkpoint, a segment or a run of keys.

These hold after every task of every node:

| invariant | what it says |
| --- | --- |
| `OneHistory` | No two nodes commit different records at one position. |
| `OneStatePerSeq` | A cluster id and a seq never name two states that nodes serve, whatever was forced or founded. |
| `PassedPrimaryIsIdle` | Once a forced recovery has listed its group, no earlier primary commits or vouches. |
| `OneSchema` | Every node changes its schema at the same snapshot. |
| `OneFloor` | The version floor only rises, and at the same snapshot on every node. |
| `OneThesaurus` | Every node changes its synonyms at the same snapshot. |
| `CommittedIsDurable` | Every committed record has been synced by a commit set of the listed group. A sealed primary commits nothing past its seal. |
| `SyncedIsKept` | A sound disk never loses a promised epoch, or a committed record that it synced. |
| `LogOutlastsItsCopying` | A node deletes a log, however damaged, only when its copy has the same commits. |
| `SeqJumpsOnlyInDoubt` | No takeover makes seq jump while every member has its disk. |
| `ServesWithinLag` | A serving node has every batch committed more than the lag limit ago. |
| `PinsExpire` | A working primary keeps no snapshot past the age limit. |
| `FailedSyncIsFatal` | A process ends after a failed sync. |
| `SimulatedLoop` | No process ends but by an injected fault. A node may refuse to create a store on a full disk. |

Then the faults stop. In some runs two members or a whole zone of the healed cluster are lost under load (`Outage`). The status must have promised just what the nodes and zones allow,
commits must resume within 3 s, and the machines return with intact, old or empty disks.

In a fifth of the runs with three nodes or more, one machine or a whole commit set is then cut off and loses power. In some of the other runs a commit set is cut off and runs on, while the rest are forced to recover. In others the
coordinators lose their record or go back to an earlier one, and stale or emptied nodes may start first.

- **If evidence can be had,** the cluster has 60 s to list a full group and serve one state on every
  node. Every write in doubt is repeated until it is acknowledged, every node exports everything, and
  the [checker](verification.md) judges the whole history. Then old snapshots and files must go.
- **If not,** it must say whom it waits for, no node may want a piece that another has sound, and it must recover when those return or when it is forced to.
  The simulated operator does as each refusal says, once it has checked that the refusal is true, and founds a new cluster if it must. After force the lost machines come back too. Every earlier token must then be honoured or get
  `write_lost`, according to the history that was kept, alike on every node.

In some runs that recover with two nodes to spare, a commit set then goes on behind a cut, with the record lost or intact. The operator founds a new cluster on the others, while a node
crashes or the coordinator misbehaves. Each cluster is held to its own history, and the new one must honour an old token just if it has that write.

## `partitions`

The same storms and clients, on three partitions and the primary's group, of 2 to 5 nodes each. The invariants above hold in each group. Some seeds then lose a row, cut a whole group off, lose the coordinators' records, or give the primary's group old disks.

`OneOrderOfRounds` checks that a round is decided only once its `PREPARE`s are committed, that none of those is then lost, and that partitions publish, or show early, only decided rounds, at the primary's seqs.
No round may be trimmed before every partition has it, or opened while one trails by more than the lag limit. After a blackout that costs each group a disk, the operator recovers them or founds a new cluster while nodes restart, and nothing may be lost.

## `store`

One store leads and one follows, by records, blobs and images, with no cluster protocol between them.
Random batches, reclaims, kills, power cuts and changes of leader run with and without merges. Every
kept snapshot on both, and revoked ones that are still pinned, must give the oracle's answer to random
searches, gets and exports. A repeated key must get its first answer. At the end no file, mapping or
arena may be left over.

`TornMergeTest` cuts the replay of an eight-segment merge at every write and sync, from the first byte
of its output to the deletion of its inputs, both inline and as a file copied ahead. It does so on the
simulated disk with each tear pattern, and in child JVMs on real files, which halt before each
operation and half-way through each write. What is left must be the old state or the new.

## Scenarios

`Cluster` and `Machine` give a script its words, and check the same invariants until it calls
`leaveFaultModel`.

```java
try (World world = new World(1, System.out::println)) {   // without the printer: no trace
  Cluster cluster = Cluster.running(world, Layout.of(4));
  Machine primary = cluster.primary();
  cluster.network().drop(sentTo(cluster.standbys().getFirst()).and(carrying(Append.class)));
  cluster.save("kettle");
  primary.cutPower();
  cluster.heal();
  cluster.awaitPrimaryOtherThan(primary);
  assertThat(cluster.holds(cluster.primary(), "kettle")).isTrue();
}
```

| to | use |
| --- | --- |
| choose packets | `sentBy`, `sentTo`, `around`, `carrying`, `onChannel`, or any predicate |
| act on them | `network().drop`, `hold`, `slow`, `reorder`, `swapAddresses`; each gives a rule with `caught`, `lift` and `discard` |
| act on the coordinator | `coordinator().impose(Fate, calls)`, `rollBackTo` |
| act on a machine | `kill`, `stop` (as SIGTERM), `install` (another release), `cutPower`, `start`, `pause`, `resume`, `wipe`, `backup`, `rollBack`, `flipByte` (a random one, or a chosen one under a running node), `loop().stall(lane)`, `disk().fill`, `disk().failNextSync` |
| use the cluster | `put`, `save`, `setLimits`, `addFields`, `setSynonyms`, `read`, `holds`, `Machine.call`, or `new Clients(cluster)` for a checked crowd |
| wait | `await(what, condition)`, which stops at the very event; `awaitHealthy`, `runFor` |

The protocol's own scenarios are in `tessera.sim.scenario`, one class a topic. Those that extend `GroupOfThreeScenario`, like a fifth of the seeds, keep to two standbys, and `@InBothGroups` plays most of them again with three. Each asserts that it reached
its situation, and then the outcome. `-Dtrace=true` prints a run, and `-Dseed=N` changes its timing.

    mvn test -pl sim -am -Dtest='TakeoverTest#aLaterEpochBeatsALongerLog' -Dtrace=true

## Weakenings

`WeakeningTest` shows that each rule is needed and that the simulator sees it go. Each entry of
[`weakenings.txt`](../../sim/src/test/resources/tessera/sim/weakening/weakenings.txt) edits the product's source,
which the test compiles into a class loader of its own, and names the scenario that must then fail, and how:

    = COMMIT_BEFORE_OWN_SYNC
    @ Primary
    - acknowledged.min(store.durable())
    + acknowledged
    ! CommitTest.aWriteWaitsForThePrimarysSync
    ! is committed, but not synced

A `-` line must match its class exactly once, whitespace aside. If you move such a line, the test fails with
"needs one match": mend the entry. `-Dweakenings=REGEX` runs only some. A new rule gets a scenario and an entry. Two rules lie outside the simulation:
that an empty coordinator does not vote, and that the server cuts a blocked export. Their entries name a test of that module, which runs
in a JVM of its own.

To see how many random seeds it takes to find a weakening with no script:

    mvn test -pl sim -am -Dtest=UnaidedSearchTest -Dunaided.seeds=400 -Dunaided.only='COMMIT.*'

The [journal](../weakening-the-rules.md) has the table, and what random runs miss.

## Rules for the code under test

- Take time, randomness, arenas and threads from the `Environment`.
- Do not iterate over `Set.of`, `Map.of`, or a hash table whose keys have identity hashes.
  `SimulationTest` compares traces across JVMs.

## Figures

The first row ran on twenty 8-core machines. The others ran on a busy 32-core one. All had Java 25.

| run | what it covered |
| --- | --- |
| `cluster`, seeds 0 to 99,999, at `262bb53`, about 12 s for each 1,000 on 8 cores | All pass: 36 simulated days, 2.1M faults, 184,390 takeovers, 7,844 forced recoveries, 46,651 images installed, 16,975 repairs, 11,121 truncations and 15M merges replayed. |
| `SimulationTest`, 127 s, 18 CPU minutes | 9,600 cluster seeds and 3,200 store seeds, so about 0.09 CPU seconds a seed. It runs 300 and 100 seeds a core, and at least 500 of each. |
| `TornMergeTest` | 1,482 simulated power cuts and 85 halted processes |

## What it does not cover

- HTTP, the wire codec, Netty and ZooKeeper are not in the simulation.
- A job runs whole between two tasks, so it finds no data race.
- Files are at most a few MiB, so flow-control windows never fill.
- Only scenarios have a salvage, and clocks never drift.

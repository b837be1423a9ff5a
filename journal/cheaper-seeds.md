# Making a seed cheaper

**The problem.** The whole check took 76 of its 90 minutes, and about 40% of its CPU time went to the simulator's campaigns and the weakenings. No seed, fault, step or check was to go.

**Method.** The same seeds ran in two JVMs side by side on a crowded machine, and each seed's thread time was compared after a warm-up. These are single runs, good to about 5%. The fingerprints of all the seeds that were compared stayed the same.

## Wrong guesses

Large buffers, arenas, codebooks, analysis, JSON and the oracle were suspected. In `partitions` none of them took over 2%. A seed is mostly idle: a dozen nodes tick every 25 ms for about a minute.
Ticks took 28%, the invariants 19% and heartbeats much of the rest. A third of all time was inside `java.util.stream`, on lists of two or three elements, whose calls are megamorphic and so never inlined.

## The campaigns

| change | gain by itself |
| --- | --- |
| `-XX:+UseTransparentHugePages` | 1.35 times on `partitions`, from 4.0 to 3.0 s a seed |
| The changes to the code below | 1.44 times on `partitions`, from 3.0 to 2.1 s |
| Both | 1.95 times on `partitions`; 1.6 times on `cluster`, from 0.61 to 0.39 s |
| The parallel collector for G1 | none in the seeds' own threads |
| Non-temporal prefetching of allocations | none |
| Deeper inlining, with more type profiles | none |
| Less inlining, as a node has | 5% dearer |

The code's changes were timed only together, so these are shares of the profile:

- **Invariants, from 19% to 10%.** Nine of them go by nothing but each node's log positions, identity, configuration and role. `Standings` holds those, and the nine are spared a task unless something has moved on any machine since they last saw this one.
  So they reach the same verdict at the same event. Skipping by the machine's own standing alone would save more, but `SyncedIsKept` would then miss what other nodes have committed meanwhile. Those that read the clock see every task.
- **The wait for the formats to rise, from 5% to under 1%.** Its condition walked all nodes after every event, and now does after a move.
- **Streams in the product's ticks** became loops: `Row`, `Group`, `StandbySelector` and others. `Roster.primary` built a list to take its first element, and was 4%.

Three times was the aim, and was missed. The profile is now flat, with no method's own time over 2%, and mostly cache misses.
A fifth is still the idle wait for the formats, in a tenth of the seeds. A shorter timer or slower ticks under simulation would save that, but would not be the code that ships.

## The other tests

In the dearest classes of `index` and `verify`, the optimizing compiler took up to 78% of the CPU time, and the oracle 7 to 34%. So they got flags, in `.ci/suite.py`, and their code is unchanged.
Each weakening loads the product anew, so whatever is optimized for it is thrown away within seconds.

| CPU seconds | default | no optimizing compiler | its thresholds 10 to 30 times higher |
| --- | --- | --- | --- |
| A quarter of `WeakeningTest` | 424 | 185 | |
| `SmallCataloguesTest` | 119 | 38 | 56 |
| `NoHitIsLostTest` | 130 | 46 | 69 |
| `RepeatedSearchesTest` | 76 | 45 | 55 |
| `LargeCataloguesTest` | 131 | 99 | 106 |
| `AnalysisTest` | 149 | 106 | 87 |

The last two columns also have the parallel collector, and the weakenings' second run has huge pages. The higher thresholds were chosen for `index` and `verify`, since the hot loops are then still tested as compiled code.
The simulator's scenarios took longer by the clock under either, but less inlining took six of their classes from 132 to 82 CPU seconds.

**Not tried.** Redefining the edited classes in one warm class loader would spare each weakening its loading. It needs an agent, and cannot change a constant or add a lambda.

## What the cheaper seeds found

New seeds ran on six successive commits, from `83091d45` to `ee57a51a`, so no one commit has passed 20,000.

| kind | passed | failed |
| --- | --- | --- |
| `cluster` | 13,474 | 101847: [a log header torn twice](bugs/log-file-synced-without-header.md) |
| `partitions` | 6,229 | none |
| `followers` | 1,206 | 400007: a vouch from before the first copy blocked later ones, mended in `a360cf75`. 600210: [a node served before its copy](bugs/follower-serves-before-its-copy.md) |

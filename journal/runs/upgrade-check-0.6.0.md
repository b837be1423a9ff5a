# An independent check of the upgrade to 0.6.0

A model that wrote none of the upgrade read its code and tried it on the released programs, as separate processes on one busy machine. Each trial ran once.

**One bug,** now mended: [a batch set an attribute in only one partition](../bugs/attribute-patch-torn-in-mid-upgrade.md). With the mend, the same batch gets `unavailable` and changes nothing.

## What held

| trial | what was seen |
| --- | --- |
| Two partitions, one of them with an upgraded node, under TLS and a key | 27 reads, valid and not, were passed on. Each status and body equalled that of a node of 0.5.0. |
| Two partitions: a row, then a partition, the primary's group, all back to 0.5.0, and all forward | Exports were equal before and after. A write by words that 0.5.0 had applied got its first answer at every step, and after the rise. |
| One partition under 1,100 keyed batches: this release leads, is killed, 0.5.0 returns, and then the upgrade ends | Every node's export equalled the model of the acknowledged batches, with a counter that shows any repeat. The command of 0.5.0 took a backup on the way. |
| 0.5.0 on a risen directory | It exits with 1 and names the format. The node then rejoins on this release. |
| 0.5.0 on a copy from before the rise | It answers 503, and says that it needs a newer release. |
| A running 0.4.0 with two partitions meets one upgraded node, and then a row | Those serve nothing and log why. The old nodes' answers stayed right. In groups of two, writes stop. |
| That cluster is killed and started on this release | It had the acknowledged writes, keys and tombstones. It took a backup and two more kills before the formats rose. |

**A wrong guess.** This release marks the value that it holds for a deleted listing's member named `specs.size`, even before the rise. That looked unreadable to 0.5.0, but the mark is a blank, and it gave the right values after going back.

## The changed tests

- `ExpiringDataTest` had become weaker: it waited without end for any write. Now only a delete may wait, for 1.2 s.
- `GroupOfFourTest` keeps its limit and seed. It loses only the simulator's own random stalls, in two lanes.
- `ReleasedFramesTest` fills the nulls that only 0.4.0 sent. It rests on the claim that 0.5.0 always sends those members, which the mixed clusters above did not contradict.
- `Upgrade` asserts what it did, on a listing that the workload cannot replace.
- `FullCheckTest` and `BenchmarkIT` lose only their allowance for 0.3.0's answers. The same faults are planted.

## Not tried

Groups of four, power cuts, or a failure at the moment of the rise. Offsets before the rise, and a `restore` line with an attribute's version, which is not held back. A re-index that is running when the upgrade begins.

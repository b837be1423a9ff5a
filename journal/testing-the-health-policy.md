# Testing the health policy

A model that wrote none of [the policy](one-owner-of-health.md) read it, and ran it on real processes for about twenty minutes.
The machine had four to ten times as many busy threads as cores, so no time here is a figure of the product, and the limits on p99s were not judged.

## Finds

| find | shown on | outcome |
| --- | --- | --- |
| [`recover` dropped the last copy of an acknowledged batch unasked](bugs/old-copy-drops-acknowledged-batch.md) | real processes, twice, and the simulator | Mended |
| [A node ceased to call itself slow in a takeover](bugs/slow-node-takes-over.md) | real processes and the simulator | Mended |
| [A starved node stayed out while no other was ready](bugs/starved-node-leaves-none-ready.md) | the simulator | Mended |
| A node with a slow disk flaps on a crowded host: 7 changes of readiness in 17 s | real processes | A known issue |
| A starved primary keeps its role on a crowded host | real processes | A known issue, and the stated price of the rule for crowded peers |

The flapping comes from peers whose own turns are now late and now not. Each time they are strained, the slow node must come back, and no rest damps that.
Keeping it out, as a starved node is, would take away a node that serves reads well just when the others struggle. So that was left. Its place as a standby no longer flaps with it.
Both follow from the rule that a node moves only beside peers that are fit. So the manual now states them beside that rule, and the README no longer lists them.

## The runs

`experiments/fault-sweep/slow.py` adds cases of slowness to the sweep, whose clients and checker it uses. Slow syncs took 200 ms. Killed nodes were restarted cold.

| cluster | build | cases | acknowledged writes | reads | broken promises |
| --- | --- | --- | --- | --- | --- |
| One partition, four nodes | before the fixes | 10 | 1,292 | 5,521 | 0 |
| Two partitions, three rows | after them | 8 | 1,889 | 10,380 | 0 |
| One partition, four nodes | after them | 2 | 365 | 1,498 | 0 |

- With all disks slow, or all but the primary's, no role moved and the slow nodes stayed ready. Bursts of 3 s on a standby moved no role.
- With two partitions, a slow builder or primary left the rotation in 2 s and had a successor in 9 to 10 s. With one partition, a primary that had led for under a minute left after 9 s and had not handed over at 15.
- Twice a primary with syncs of 400 ms had not handed over after 20 s, each time soon after another case. Crowded standbys, or the rule that blames the load, would explain it, and the logs were not kept. On a fresh cluster it gave way in about 3 s.
- When a slow node was the only one left in its group, it stayed unready. It could not have served past the lag limit anyway.
- A third run, with two partitions, lost its record to a fault of the sweep, which is mended. One of its cases was not whole within 60 s, of which a JVM took over 30 to start.
- The sweep called six cases late. Five were requests to nodes that the case had killed, or to a cluster that had lost a whole group. One was a write that took over 2 s with all disks slow.

After the fixes, 200 seeds of the simulator's `cluster` and 60 of `partitions` passed.

## Review of changed tests

| change | verdict |
| --- | --- |
| The storm's slow syncs start at 80 ms, not 300 | Wider, and thinner. The draw is logarithmic, so 32% of these faults now fall under 300 ms, and a seed meets a third fewer long ones. No check was loosened. |
| `RecoveryPastCommitLimitTest` starts its cluster in each case | As strict: the old cases take the same steps. A later edit had replaced a delete straight after the recovery by a put after a wait. Both are now required. |
| `PinsTest.aSlowCopyPinsItsImageAndSoEndsUnderWrites` writes less before the copy | As strict. The assertions and the writes during the copy are the same, and `COPY_PINS_NOTHING` is still caught. |
| `LargeRecordTest` has 87 listings | As strict. It still requires the refusal that names the record's limit. |
| [A small merge needs room only on the primary](bugs/small-merge-waits-for-standbys-room.md) | Read only. The primary's own margin is kept, and the merges under way share the allowance. |

## Leads that were not followed

- That allowance bounds the merges under way, and not a run of them. A standby that truly has no room must take each output before a checkpoint frees its inputs.
- A successor that is slow by a fault of its own within 10 s of a handover stays for up to 15 minutes.
- With one peer left, a node with a slow disk leaves on the word of that one, which then takes all reads.
- Slow links, far zones and nodes of 0.5.0 were not tried on real processes.

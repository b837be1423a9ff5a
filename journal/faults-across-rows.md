# Faults in a cluster of several rows

## The question

Are writes back in 3 s, and do under 0.1% of searches fail, when a builder, the primary, a replica or a row is lost? We rehearsed that before the run of 400M, with `experiments/on-hosts.sh` on loopback addresses.
Two partitions in three rows, the primary's group, three coordinators and the driver shared four cores. That shows causes, and is no measure of speed.

## What the first rehearsal showed

| seen | cause | done |
| --- | --- | --- |
| A builder was paused while a node of its group was copying. Writes stopped for 7.4 s, and all reads for half a second. | Until a copy ends its group has two nodes, and one of them cannot commit. | Nothing. `can_fail_over` says so. |
| A paused builder cost 2.1 to 2.3 s, but 2.6 s when its successor had never led. | The code for writes was cold. | [Standbys rehearse writes](warm-up.md#a-standby-had-never-written). |
| A row that was cut off stayed ready until the moment that it refused reads. | A node left the rotation only if others said that they were fitter, and it heard none. | A node that hears nobody leaves at two thirds of the lag limit. |
| Each cold node had its whole row leave the rotation. | Gatherers counted its refusals as theirs. | [Only a node's own asks count](warm-up.md#with-partitions-the-rehearsal-waited-for-the-network). |

**A wrong turn.** A standby waits 1.5 s for a silent leader, and then 0.35 s more in its poll. The commit "Rehearse writes, wait for a silent leader once, and leave the rotation when cut off" overlapped the two.
That is the early end that [had lost before](groups-of-four.md#a-gap-of-365-s-that-was-not-the-takeover) in another form, and the same scenario caught it: it deposes a leader that stands still for 1.7 s. It was undone.

## Losing the primary with the coordinators' leader

That had once taken 5.6 s. We guessed at a timer, such as the registry's session waiting for its dead server. There is none.
Three nodes and three coordinators took 12 small batches a second, and the machine with both leaders was killed or cut off. For the later rows, 40 busy loops joined them on the four cores.

| write gap, in seconds | killed | cut off | from the claim to the new group |
| --- | --- | --- | --- |
| Free cores, four of each | 0.74 at most | 1.96 to 2.09 | |
| Starved | 2.33, 2.73, 3.15, 3.49 | 3.66, 4.22 | 0.79 to 1.31, mean 1.02 |
| Starved, using a session again | 1.96, 2.78, 2.98, 3.10 | 3.38, 3.48 | 0.46 to 0.96, mean 0.73 |

So the gap is processor time. A takeover makes five calls to the coordinators, and each opened a session on every server, with two threads and a write to the quorum.
A session that has just answered is now kept for half a second. Every call still asks all servers, so one that freezes meanwhile delays nothing. On starved cores 3 s is still missed.

## The second rehearsal

One run after those changes, with 520,000 listings, 1,000 updates and 60 searches a second, and one export. The third row had been added under that load.

| fault | longest write gap, s | searches that failed |
| --- | --- | --- |
| A builder is killed, and started again | 1.25 | 0 |
| A builder is paused for 7 s | 2.37 | 10 |
| The row with both builders is cut off for 9 s | 2.67 | 0 |
| The primary is killed | 0.96 | 0 |
| A standby returns with an empty disk | none reported | 0 |
| The primary, its coordinator and the builders' row are killed | 1.35 | 0 |

None of 2,328 checked answers was wrong, nor any of 143,677 listings that were read back. The ten searches, 0.088% of all, had been sent to the paused node, which refused them when it woke.
Four more met a dead connection and were answered at a second try. Three exports were cut short, since the driver does not resume one whose node dies.

An [earlier silence of 15 s](testing-the-partitions.md) had begun 33 s after a zone's loss, about when a lease would end. Here the zone stayed down for 42 s, and no leader faltered. That silence is still unexplained.

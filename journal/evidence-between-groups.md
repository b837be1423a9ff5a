# Evidence between groups

**The problem.** Within a group, evidence is a synced promise from every commit set, about records that are known by epoch and position. Between groups it was one answer, a field in memory and a round's number.
Testers showed six ways to lose writes or stop a cluster by that. This replaces rules 2, 4 and 6 of [recovering partitions](recovering-partitions.md).

## The rules

1. A round is its number, its primary's epoch and its seq.
2. The primary's group hears a member of every commit set of each partition, with its listed disk, under the roster in the coordinators' record. A member that answers with another disk has nothing more to tell.
3. If its own nodes do not meet its own commit sets, a round may really be lost. It then hears all that could yet be committed: the builder's unbroken run with the rest of a commit set, or every member. It hears them twice, and reads the record again afterwards.
4. A takeover that rests on restarted nodes keeps rule 2, before it opens its epoch. A partition's waits for the primary's word.
5. A promise is synced, and passes to a partition's next candidate. A primary delivers only under its lease, and to one epoch's builder.
6. A primary that meets a round which it lacks stops vouching and writing.
7. All else is [a new cluster](new-partitioned-cluster.md), which needs no fence.

## Options

These were reasoned through, and only the rules above were built.

| option | verdict |
| --- | --- |
| Ask each partition for an `ElectionQuorum` | After a power cut that takes a row, no group has one, and each would wait for the others. |
| Standbys refuse a `PUBLISH` that was given up | A recovery may fail after they have promised, and that round is then valid again. They cannot tell. |
| A new builder truncates such a round | It cannot know that it is uncommitted, and adopts it again from the next standby. Rule 3 refuses in its place. |
| Keep the promise in the coordinators | Every builder's takeover would read a second record, and a lost record would lose it. |
| Every takeover asks the partitions | A dead partition would then stop the primary's failover, and an unbroken member already has every round. |

## The model

`experiments/recovery.pml` has one partition of three, restarts, takeovers, and a delivery that may be late by any time. Spin checks that no round is committed which the primary's group has gone on without.
It refuted the first form of rule 3 twice. A builder that promises alone passes nothing to standbys that take over without it. And one that takes over during the poll has promised nothing.
[A lost record](lost-record-evidence.md#the-model) and changes of standbys have a model of their own.

One old disk then gave [two more errors](bugs/old-builder-hides-round.md), which are mended too.

| run | result |
| --- | --- |
| One old disk, the default | No error in 260,737 states |
| `REINDEX`: the round switches the schema, and a forced takeover or the old disk may lose the merges | No error in 647,658 states. One with `TRUSTS_THE_REPORT`. |
| `ASKS_ONCE`, `ANY_BUILDER`, `ONE_ANSWER` or `ONLY_COMMIT_SETS` | An error each |
| `ANY_BUILDER` and no old disk, as beside a primary of 0.4.0 | No error in 485,136 states |
| That, with `BUILDER_ALONE`, `FORGETFUL`, `PROMISE_STAYS` or `READS_ONCE` | An error each. Without `ANY_BUILDER` there is none, so those four rules can go with 0.4.0. |
| Two old disks | An error: both copies of the round are gone. |

## What is left

A partition's node on an old disk passes for one that has restarted. If such nodes speak for a partition beside a primary's group with old disks, the takeover goes on. Rule 6 stops it when the true disks return.

# A follower cluster and its promotions

*All of it is built.
Building changed the design in places: [the copies](building-the-follower.md), [the link](the-followers-link.md) and [the forced promotion](forced-promotion.md) say why. "As built" below says how the rules' words map to the code.*

**The problem.** The number of partitions changes only by a restore, and the copy can never catch up. A lost region needs a restore too. One mechanism serves both: a second cluster that follows the first one's physical log, and can be promoted.

    tessera init --coordinators ... --follow HOST:PORT,... [--partitions N]
    tessera promote --to HOST:PORT [--accept-data-loss]

Tokens, idempotency keys, remembered refusals, versions and the feed's positions must stay good across the two. Last time [nearly all losses lay between groups](evidence-between-groups.md), so the design was model-checked first.
A name such as `ANY_READY` is the switch that weakens the rule beside it, in `experiments/followers/`. A rule without one has only been reasoned about.

## In short

1. A follower is an ordinary cluster, with its own coordinators, epochs, logs and takeovers. Only its writers differ: they log copies of the source's records.
2. A copied record waits in an *inbox* (as built, a `PREPARE`), and applies nothing. The follower's primary commits a *cut* at a point that all its groups hold, and only then do they apply up to it. So no log is ever rolled back, and the last cut is always a whole state.
3. In a planned promotion the source alone decides. It logs a `FENCE`, and then a `RELEASE` or a `RESUME`. The follower logs a `TAKE` only when told of the release.
4. Each change of role is committed in the log, and then written to that cluster's coordinators, before it has any effect outside.
5. A planned promotion keeps the id that clients see. A forced one takes a new id, as a restore does.

## Names

| name | what it is | changes |
| --- | --- | --- |
| cluster id | What nodes, coordinators and backup directories know a cluster by, as today. A follower draws its own. | Never |
| history id | What tokens, cursors, `Tessera-Cluster` and `cluster_id` carry. It is the cluster id of the first cluster, so existing tokens stand. | At a forced promotion, restore or new cluster |
| rank | The number of forced promotions in the history, and then the history id | With the history id |
| timeline | A number for the time in which one cluster, its *owner*, orders the writes | By one at each `TAKE` |
| token epoch | The owner's primary's epoch plus the timeline's offset. Rounds, commits and tokens carry it. | With each takeover |
| point | A place in the owner's ordering log: timeline, token epoch and position, with the round and seq there. Points are ordered by the first three. | With each record, even one that takes no seq |

The *ordering group* is the primary's, or the only one. A *round* here also means a commit of a cluster with one partition.

## Roles

| role | writes and `settle` | vouches for reads | ships its log | leaves by |
| --- | --- | --- | --- | --- |
| copying | Passed on | No, and serves none | No | The first cut |
| following | Passed on | No: it asks the owner | Only up to a fence that it has released | `TAKE`, `DEPOSE` |
| open | Takes them | Yes | Yes | `FENCE`, `DEPOSE` |
| fenced | Held, up to 4 s | Yes | Yes | `RESUME`, `RELEASE`, `DEPOSE` |
| relaying | Passed on, with all reads | No | Only up to its fence | Being stopped, or a forced `TAKE` |
| deposed | Refused | No, and serves none | No | An operator |

`RELEASE` leads to *following* if the layouts are equal, and otherwise to *relaying*. To go back to another layout, make a new follower.

## Records

They need a log format that 0.5.0 lacks, so `init --follow` gets a retryable refusal until the source's formats have risen.

| record | in | holds |
| --- | --- | --- |
| `COPY` | Each group of the follower: by itself, within a `PREPARE`, or within its primary's `ROUND` | Its position in each stream, and either some of the source's records or an image of each stream (`ADOPT`) |
| `TURN`, or with partitions an empty round | The cluster whose role changes | Its `Lineage`: role, history id, timeline, offset, the record that last opened or fenced it, and the heir. `FENCE`, `RESUME`, `RELEASE` and `TAKE` are such turns. |
| `DEPOSE`, another turn | The old region's ordering group | The winner's rank and addresses, and the last seq that it inherited |

## As built

The rules and `cuts.pml` speak of an inbox and cuts. The code has the case in which an inbox holds one cut.

| the rules say | the code has |
| --- | --- |
| The inbox | A partition's pending `PREPARE`. What lies beyond it is only in the leader's memory, and is pulled again after a takeover. |
| `Held` | A vote |
| `CUT`, `APPLY` | A `ROUND` of the follower, and its `PUBLISH`. One may take several of the source's rounds. |
| `RESYNC` | Such a round, whose `PREPARE`s hold images |
| `AskFence`, `Ready` | `AskTurn`, with the lineage that the follower has committed |
| A recorded `TAKE` (rules 18 and 23) | Only a `RELEASE` is recorded. A follower that may have lost a `TAKE` takes over again past all its earlier epochs, and seq jumps. `tokens.pml` has that rule; `promotion.pml` still records the `TAKE`. If the fence is lost too, neither takes writes until `recover --new-cluster`. |
| Relaying | It passes writes on over the link, and [reads over HTTP](after-a-change-of-layout.md). |
| Each byte crosses once | Yes. In a split the lowest partition lends what it pulls. |
| Rule 9's runs of changed ids | They are kept whole, and a scan passes over other partitions' ids. |

## What is kept where

| place | holds |
| --- | --- |
| Each manifest, checkpoint and image | A `FollowState`: the lineage, the position in each stream, this group's record of the last fence, and where its own timeline began |
| The ordering group's `ClusterRecord` | The other cluster's addresses, and the last `RELEASE`. It is written by compare-and-set, only in the writer's epoch. |
| Memory | Streams, what they have brought and is not logged, pins of images, and the 3 s timer. The command keeps nothing. |

Neither cluster ever reads the other's coordinators.

## Messages

`FollowMessage` lists them, and [the link's entry](the-followers-link.md) explains them. All may be lost, late or repeated, except as rule 26 says. `Deposed`, which the new owner's primary would send to every known node of the old with its rank, is called `Depose`, and its answer `Deposed`.

## Following

A *stream* is one source group's log, as one follower group copies it. Partition f of F takes the streams of the partitions s of S for which s and f are equal modulo the smaller of S and F. The ordering group takes the ordering group's.
If the source has one partition, all take its one log. Where several groups need one stream, the lowest pulls it for the others.

1. The source ships only committed records (`SHIPS_UNCOMMITTED`). A follower is in no roster or `MergeGate`. Its images and live streams are pinned, within the usual limits.
2. A stream goes on only from a `LogId` that the source's log has (`NO_CHECK_OF_THE_LOG`), and only from a cluster that has recorded the `TAKE` of the timeline that the follower awaits (`COPIES_AN_OLDER_TIMELINE`). So a cut never goes back.
   A source of one partition can lose rounds that its follower already shows. They are shown until an image replaces them, within the lag limit, as on a replica that is cut off. That image's point is after the jump.
3. A record is applied only up to a cut (`APPLIES_ON_ARRIVAL`). That holds for the ordering group too, whose keys would otherwise answer for batches that a disaster drops (`KEYS_ON_ARRIVAL`).
4. A group reports only what it has committed (`REPORTS_UNCOMMITTED`). A `COPY` is logged once a commit set has its files.
5. The primary cuts at a point that its own inbox has (`CUTS_WITHOUT_THE_KEYS`), and whose round every partition has reported (`CUTS_WITHOUT_PARTITIONS`). Rounds are compared by epoch as well as number (`COMPARES_NUMBERS`), since a forced recovery of the source gives a number out again.
6. A group with several streams applies one round of all of them in one record (`APPLIES_STREAMS_APART`).
7. When any stream is `Gone`, the primary cuts at what all hold, and commits a `RESYNC`. Only that lets a group drop its inbox or take an image (`IMAGE_WITHOUT_RESYNC`). It voids all earlier reports (`KEEPS_OLD_REPORTS`), and a group first applies the cuts before it (`DROPS_BEFORE_APPLYING`).
8. All groups then take images of one round (`IMAGES_APART`). Otherwise one fills its inbox before the round at which another starts, and they never have one in common. An image waits in the inbox too, so a disaster in the middle of a copy finds the last cut whole.
   The first copy is the first `RESYNC`. As in `StateTransfer`, large files are fetched before the pin, and only those that are lacking.
9. A partition of a larger layout deletes the others' ids from each segment as it applies it (`KEEPS_OTHERS_LISTINGS`), and skips them in the runs of changed ids (`FEED_KEEPS_OTHERS_IDS`), where they would look like deletes.

A follower never merges, sweeps versions or expires keys: the source's records name positions in the source's segments. It logs its own `RECLAIM`s, and ignores the source's. An inbox is bounded in bytes, and a full one stops pulling.

**Another layout.** These follow from `Repartition`, and are not modelled.

- A split keeps the whole of its source's segments, even one with no listing of its own, since a merge's delta is made from them. So it needs the source partition's disk until it is promoted and merges.
- Removals and patches of others' listings are skipped. Versions are divided as listings are. A join takes the shared rows, which remember deleted filters, from its first stream only.
- `PartId` is unique only within a group, so a join gives each stream's parts a range of numbers. No segment's bytes change.
- A source with misplaced listings is refused another layout, as its backups are.

## A planned promotion

The command asks the follower's primary, and repeats until that cluster is open, or says what it waits for. That primary sends `AskFence` only while the command waits, every group has a leader, and it is under 1 s behind.

| step | who | does |
| --- | --- | --- |
| 1 | The owner | Commits `FENCE`. Writes now wait. |
| 2 | The follower | Copies, cuts and applies through the fence, and sends `Ready` |
| 3 | The owner | Commits `RELEASE`, records it, and sends `Released` |
| 4 | The follower | Commits `TAKE`, and records it. Writes go on, and the old owner passes on those that it held. |
| 5 | The old owner | Pulls from the start of the new timeline. A partition whose log does not end at the `LogId` in the `TAKE` is `Gone`. |

That is about four crossings of the link, six commits and two writes to coordinators.

10. `AskFence` counts only for the opening that it names (`ANY_REQUEST`). So a late one cannot undo a later return.
11. From the moment that a `FENCE` is appended (`JUDGES_BY_THE_COMMITTED`), the ordering group logs nothing that a follower would copy: no batch, no refusal (`REFUSES_WHILE_FENCED`), no offset and no merge. A successor reads that from the log (`FENCE_IN_MEMORY`).
12. A partition that has published the fence logs no merge or sweep (`MERGES_WHILE_FENCED`), or the new owner's records would not fit its segments.
13. The follower drains to the fence's point, and not to its seq, which refusals do not move (`DRAINS_TO_THE_SEQ`). It is ready once every partition has applied that cut (`READY_BEFORE_APPLYING`), after which `GroupAgreement` lets no forced recovery lose it.
14. The owner releases only for a `Ready` of this very fence (`ANY_READY`), only while that is the last thing appended (`DECIDES_TWICE`), and only if this primary logged it (`RELEASES_AN_INHERITED_FENCE`).
15. Otherwise it logs `RESUME`: at once for an inherited fence, and else after 3 s (`NEVER_RESUMES`).
16. `Released` is sent only once the coordinators have the release (`TELLS_BEFORE_RECORDING`), written in this primary's epoch (`RECORDS_IN_ANY_EPOCH`). A primary whose record is ahead of its log logs that change again, before all else (`IGNORES_THE_RECORD`).
17. Every later primary repeats `Released` (`TELLS_ONCE`), and keeps the log up to the fence at hand (`STOPS_SHIPPING_AT_RELEASE`), until it can pull from the new timeline.
18. The follower takes only when told (`TAKES_AT_THE_FENCE`), only if its cut is the fence that is named (`ANY_RELEASE`), and only a timeline after the last in its own record (`TAKES_A_TIMELINE_TWICE`).

A rerun or a second command needs no rule of its own. It finds the target open, or waits for the decision, or asks for a new fence.

**The one gap.** If the link or the whole follower fails between steps 3 and 4, *neither* takes writes, and after `--max-lag` neither serves reads. No protocol can close that: the old owner cannot tell whether its last message arrived.
It ends by itself when they can talk. If one is gone for good, `--accept-data-loss` on the other ends it. At all other times a failure leaves exactly one cluster that takes writes, or the owner resumes within 3 s.

## After a disaster

With `--accept-data-loss` the command first tries a planned promotion for 5 s. A cluster that has no cut yet is refused.

19. The primary stops the streams, hears every group's builder, and cuts at the newest point that all hold (`FORCES_WITHOUT_A_POLL`). It then commits and records a `TAKE` with a new history id (`FORCE_KEEPS_THE_ID`). The old region may go through any number of epochs unseen, so [no arithmetic could keep the two apart](new-cluster-ids.md).
    The old id is an ancestor up to the cut's seq (`INHERITS_EVERY_SEQ`), and the offset leaps as a forced epoch does, so seq jumps. The command prints that seq, the last one vouched for, and the age of that vouch.
20. It sends `Deposed` every second until that is answered. The old region answers once `DEPOSE` is in its log and its record (`DEPOSED_IN_MEMORY`).
21. A cluster yields only to a higher rank (`ANYONE_DEPOSES`), whether or not that descends from it (`ONLY_A_DESCENDANT_DEPOSES`). If both were forced, exactly one stays.

**The window.** From the forced `TAKE` until it hears `Deposed`, the old region takes writes that the new one will never have. It cannot wait for its follower, which may be the one that is lost.
To narrow that, a primary that starts after its whole group was down asks its registered follower first, and waits up to 2 s. A deposed cluster keeps its disks, `status` gives the seqs that only it has, and an operator can export it. It follows again only as a new follower.

Clients and the Kafka sink meet another cluster id, as after a restore, and the sink writes again what was lost.

## Tokens

22. A planned promotion keeps the history id (`RELEASE_CHANGES_THE_ID`). `TAKE` sets the offset so that the token epoch is one more than the fence's (`NO_OFFSET`). The last write's would not do, since a later epoch may have issued tokens and lost them (`OFFSET_FROM_THE_LAST_WRITE`).
23. A follower that has had a forced recovery may have lost a `TAKE`. Unless it has since heard the owner at work, it takes over with the fence's whole epoch as its offset, and so issues no epoch again (`TAKES_AGAIN_WITHOUT_A_JUMP`).
24. A node judges a token by its history's last token epoch, and never by its own log's epoch (`JUDGES_BY_ITS_OWN_EPOCH`), as `SnapshotRegistry.reached` does today in an ordering group. It still compares the epoch at the token's seq (`ONLY_THE_SEQ_IS_COMPARED`).

A feed's position is a token, and its runs of ids are parts in the log, so it is good wherever the token is. Pins are each cluster's own, so `at` works on the other cluster only while that keeps the snapshot. Served time is copied, so keys age as they would have.

## Requests

25. A request crosses the link once. A cluster that is not open *bounces* it, and never passes it on (`PASSES_ON_AGAIN`). The node that has the client may send it again, every 50 ms, for up to 4 s.
26. Only a bounce shows that a request was not taken. After silence it is not sent again (`RESENDS_AFTER_SILENCE`), and the answer is `outcome_unknown` (`SILENCE_IS_UNAVAILABLE`). A connection must deliver it at most once, as within a cluster.
27. It keeps its key (`DROPS_THE_KEY`), and passes the owner's `LateRequestFilter` (`DROPS_THE_DEADLINE`). Keys and refusals are cut with their batches (`KEYS_STAY_BEHIND`).
28. Only an open cluster settles a key (`FOLLOWER_SETTLES`), and only the owner vouches for `fresh` (`FOLLOWER_VOUCHES_FOR_FRESH`).
29. A request starts only in the history in which it was admitted, whether it was held (`HELD_REQUESTS_CROSS_HISTORIES`) or passed on (`LINK_CROSSES_HISTORIES`).
30. After a forced promotion `never_applied` is false for every earlier try (`VOUCHES_FOR_EARLIER_TRIES`). It is also false for a later one that began before the old region had answered `Deposed` (`VOUCHES_BEFORE_DEPOSING`), since the try may have gone there.
    A `Tessera-Cluster` on the settle says nothing of where the tries went (`TRUSTS_THE_SETTLES_HEADER`). So the loss in `KeyLosses` stays open until that answer, or until an operator removes the old cluster as gone.

One wrong answer remains, inside the window: the *old* region may say `never_applied` of a try that the new one took, if the client sent no `Tessera-Cluster`.

## The models

    experiments/followers/check           # 72 searches, in under a minute on four cores. CI runs it.
    experiments/followers/check --long    # and the large ones, in up to 9 GB

| model | has | properties |
| --- | --- | --- |
| `promotion.pml` | Two clusters. Each is an ordering group and two partitions, or with `PARTS=0` one group alone. Every log moves by itself. Uncommitted records, takeovers, forced recoveries, timeouts, a lost link, late messages, and commands to either side at any time. | One writer for each history. An open cluster has every acknowledged write and refusal. Nothing torn or uncommitted. A deposed cluster stays so. It finishes. |
| `cuts.pml` | Streams between two layouts, bounded inboxes, images, late reports, any number of takeovers in the follower's groups, forced recoveries of the source, and its loss at any time | No torn batch. Keys match listings. Each listing and change is in one partition. A forced promotion takes the newest common point. It finishes. |
| `requests.pml` | One batch, with or without a key and a header, tried and settled at either cluster while roles change | No loop. Applied once. Refusals are final. Deadlines hold. `never_applied` and `fresh` are true. |
| `tokens.pml` | Epochs, offsets and ids, with seqs that never jump. Each cluster judges every token in every state. | A token is honoured only with its write, is never wrongly lost, and never waits at the owner. |

"It finishes" is checked in every state in which the protocol has no step left: nobody is fenced, the command has ended, and with a link exactly one cluster is open. `CYCLES` shows that its steps cannot go on for ever. So from any state, a rerun ends once faults stop.

The searches in the tables, with Spin 6.5.2, were exhaustive within their bounds, stored whole states, and found no error. Each of the 60 weakenings breaks the property that `cases.txt` names. In one search of each model, Spin also reported no step as unreached.

| `promotion.pml`: partitions | writes and refusals | commands | forced ones too | faults | states |
| --- | --- | --- | --- | --- | --- |
| 2 to 2 | 1 | 2 | no | 1 | 1,144,547, with `CYCLES` |
| 2 to 2 | 2 | 2 | no | 0 | 57,805 |
| 2 to 2 | 1 | 1 | no | 2 | 1,034,584 |
| 2 to 2 | 0 | 3 | yes | 1 | 2,016,084, with `CYCLES` |
| 2 to 2 | 2 | 2 | no | 1 | 5,150,757 (long) |
| 2 to 2 | 1 | 2 | yes | 1 | 2,902,241 (long) |
| 2 to 2 | 1 | 2 | no | 2 | 18,217,688 (long) |
| 2 to 2 | 0 | 2 | yes | 2 | 3,803,243 (long) |
| 2 to 2 | 1 | 1 | no | 3 | 23,914,233 (long) |
| 1 to 1 | 1 | 2 | yes | 1 | 361,226 |
| 1 to 1 | 1 | 2 | yes | 2 | 16,457,313 (long) |
| 1 to 1 | 2 | 1 | yes | 2 | 2,532,806 (long) |
| 2 to 1 | 1 | 2 | yes | 1 | 628,605 |
| 2 to 1 | 1 | 1 | yes | 2 | 533,105 (long) |
| 1 to 2 | 1 | 2 | yes | 1 | 1,197,913 |
| 1 to 2 | 1 | 1 | yes | 2 | 2,330,618 (long) |

| `cuts.pml`: partitions | rounds | broken streams and forced recoveries | states |
| --- | --- | --- | --- |
| 2 to 2 | 3 | 2 | 1,571,483, with `CYCLES` |
| 1 to 2 | 3 | 2 | 175,458 |
| 2 to 1 | 3 | 2 | 220,876 |
| 2 to 2 | 4 | 3 | 3,068,832 (long) |
| 1 to 4 | 3 | 1 | 3,262,607 (long) |
| 2 to 4 | 3 | 1 | 9,406,047 (long) |
| 4 to 2 | 3 | 1 | 16,581,939 (long) |

`requests.pml` has 112,092 states with two tries and two fences, and 1,891,429 with three of each.
`tokens.pml` has 101,662 with three writes, three new epochs and two promotions. With one more of each it had 4,116,186, before rule 23 changed.

One further search was **not** exhaustive: 1 to 1, with two writes, two commands and two faults. It filled 9 GB at 32,679,022 states, with no error so far.

A *fault* in `promotion.pml` is a takeover that changes something, a forced recovery, a timeout or the lost link. Delays, and lost or repeated messages, are not counted.

### What the models assume

- **A group is one log.** It keeps what it has committed, an old leader commits nothing, and a takeover keeps a prefix of the rest. Nodes, disks, leases and elections are left to the simulator and `recovery.pml`.
- **The rules between groups hold as they stand.** A partition publishes only committed rounds, in order, and a forced recovery keeps every round that a partition has. With one group it may lose anything.
- **Takeovers of partitions** are only in `cuts.pml`, and only the follower's. The source's are invisible, since only committed records are shipped. A `CUT` is committed in one step.
- **The coordinators** never lose or roll back the record.
- **The four models fit together.** That is argued, and not checked. A planned promotion is searched for 2 to 2, 1 to 1, 1 to 2 and 2 to 1 partitions. For 2 to 4 and 4 to 2, only the drain and a forced promotion are.
- **Ordering two bits** in `promotion.pml` stands for comparing timelines or points. The code must get those comparisons right.
- **There is no time,** so nothing shows the 5 s, the minute or the lag limit, and keys never expire.
- **There are no segments.** Versions, patches and files are taken to travel with their records. Rule 9's two switches check only the arithmetic of hashes, and rule 12's little more than its own statement.

Not modelled at all: a third cluster, a promotion after a forced one, `--new-cluster` on either side, and a forced recovery of a partition. A follower's partition may be forced only if its log holds the last cut, and a `RESYNC` must follow. Until the simulator shows that, refuse it, and make a new follower.

### The counterexamples that changed the design

| run | what changed |
| --- | --- |
| A fence times out. `RESUME` and a rerun's second `FENCE` are appended, and not yet committed. A late `Ready` of the first finds the cluster "fenced", and the last committed fence is the one that it names. The follower takes over two rounds short of the old owner's partitions. | Rule 14: the fence must be the last thing appended. |
| A hands over to B, and B back to A. A forced recovery takes B's log back to before the first fence, and it copies up to that fence again. The first `Released` arrives late, and fits. **Both take writes.** | Rule 18: the timeline must be after the one in the record. Naming the fence had seemed enough. |
| A forced recovery takes the owner back to an earlier fence, which it had resumed. The follower is past it, so no `Ready` comes. The timeout would end that, but it showed that a late `Ready` could release such a fence, with no jump to mark the lost writes. A new property, that a round marks each forced recovery before any release, fails without the rule. | Rules 14 and 15: a new primary never releases a fence that it inherits. |
| With one group on each side, forced recoveries take a released fence from both logs. Neither may ever take writes. | Nothing can mend it, so it is stated: it needs `--accept-data-loss`. The model excuses only this case, and never with partitions. |
| None, when `Held` gave only its newest round and not the range from its image on | That rule was dropped. Images of one round make it needless. |

Rules 7, 8, 16 and 30 were not in the first sketch either. They came from writing the properties down, before any search, and their weakenings then confirmed them.

**Wrong guesses about the model.** Its first forced primary logged no opening round, so a follower kept lost writes for ever. Three searches then reported "errors: 0" at 8.7 million states each, which was the limit on memory. `check` fails such a search.
And over a dozen weakenings first failed only by getting stuck, which hid whether they do harm. So each is now searched for one named property.

## The options that lost

All were weighed on paper.

| option | why not |
| --- | --- |
| Follow the feed of changes | It has no versions, keys or refusals, and every listing is indexed again. |
| Far nodes as plain replicas, restored in place at promotion | They depend on the lost region's coordinators, and have no takeover of their own. Their logs end at different rounds, so the common one must stay pinned without a limit, and every log must be rolled back. |
| Apply on arrival, and `ALIGN` at promotion | It tears the batches that only some partitions have. |
| New groups in the same cluster, and one round that names the layout | It keeps tokens for nothing, but `GroupId` holds the number of partitions on every disk, and it does not help a lost region. |
| A new id for every promotion | Every client and the sink must reconnect, and the old cluster would refuse the new one's tokens. |
| The same id after a disaster, with a jump | The old region can jump as far. |
| The new owner claims an epoch above the old one's | It costs an election while writes wait, and `leapsFrom` would take the gap between two clusters' counts for a recovery. |
| A fence that is final at once | One message fewer, but any failure during the whole drain would stop all writes. |
| The follower decides | The owner could not resume while its follower is silent, which is the likelier failure. |
| The decision only in the log, or only in the coordinators | A forced recovery loses the first, and lost coordinators the second. Each is an ordinary repair. |
| A lease that the owner holds from its follower, or from a third region | It would close the window, but the follower would stop writes, or a third region is needed. |
| Each group catches up by an image of its own | Rule 8. |
| A limit on hops for forwarded writes | Writes would circle between steps 3 and 4, and a refusal would no longer show that nothing was taken. |

## What is left to build

- **The forced promotion** (rules 19 to 21 and 30; [since built](forced-promotion.md)). A follower is whole at its last round, so its `TAKE` needs no poll: it is a turn with a new history id, an ancestor and a jump. Deposing the old region is the larger part. Until then `recover --new-cluster` is accepted on a follower that has lost its source. It gives the same state and tokens, but deposes nobody.
- **Relaying of reads** by an old cluster of another layout, and the feed's positions across layouts ([since built](after-a-change-of-layout.md), as is the one crossing).
- **One crossing for a split,** and hashing a merged segment's ids off the loop. Today each node of a split does that as it applies the merge.
- **An image reuses nothing in memory.** It opens every segment anew on the loop, even one that the follower had.
- **A forced recovery of a follower's partition** rests on the ordinary rules between groups, and has one scenario.

**To measure.** A large merge stops its stream until the file has crossed and has reached the follower's standbys, and the source does not wait. It has [since been measured](runs/followers-at-size.md).

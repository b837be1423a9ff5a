# damaged-record-needs-new-cluster

**Found by** a model, from reading, and then shown on real processes. It is open.

**Cause.** What is left after a piece is given up is a new history. One partition can say so by a jump in seq. With several, the groups must be [aligned](../new-partitioned-cluster.md), and only a new cluster's primary does that. The refusal and the manual name that way out.

**An unfinished attempt** is kept as [a patch](../../experiments/align-after-salvage.patch) of `26e13cb1`. Aligning within one cluster must fence the old primary, and change the verdict on its tokens in every group at one seq.
The primary committed an `ALIGN` that disowned all earlier tokens, and logged no round until every builder had it too. In the simulator one `recover` was then enough, under the old id.
But 7 of its 23 scenarios failed. In four, the salvaged group restarted before it was aligned and never got a builder, probably because no primary agrees to a salvaged log. Three failed before they reached the case that they were to test. It never ran on real processes.

## Why it was left in 0.6.0

Another model read that attempt against the code of 0.6.0, and ran nothing. A new id does more than disown tokens, and an `ALIGN` under the old one would have to do all of it some other way.

| what relies on the new id | what the attempt would do | what it needs |
| --- | --- | --- |
| Old disks are noticed. | Its four failures go away if a salvaged group may take over without the primary's agreement. But then an image of that group from before the `ALIGN` looks like a fresh salvage. It would be aligned again, and every write since would be dropped with no operator's word. | The primary's log must name each salvage that it has taken in. |
| The Kafka sink knows that the cluster has gone back, by a jump of seq or an ancestor (`Index.hasGoneBack`). | The `ALIGN` takes the next seq and adds no ancestor. A sink that starts over would trust gaps that hide lost listings. | A forced epoch of the primary's group, though that has lost nothing. |
| One owner for each history. | Replaying an `ALIGN` makes the cluster an open owner with no succession (`Replay.standAlone`), and a salvage forgets the lineage too. A fenced or deposed cluster would take writes, and a promoted one would forget that it outranks the old region. | An `ALIGN` that carries the lineage, which changes the record. |
| A follower keeps to its source's history. | It would break off at the `ALIGN` and ask for an image, though it may hold the only sound copy of what was given up. | A decision, and tests: none salvages a source. |

That reading found [a bug with one partition](salvaged-follower-forks.md). Since its fix, a cluster that is or was a follower needs a new id too.
The feed of changes and `take --keep` seem to need nothing, since both go by the epoch of a seq.

The random simulation cannot prove such a change. Its checks know nothing of a salvage, so it replaces damaged disks instead (`chaos.ForcedRecovery`). That must come first.

**The short way** is to let the same command go on to found the new cluster. The script would pass. But the id would change unasked, every client would still have to reconnect, and absent nodes would be shut out. That hides the issue and does not mend it.

**A lead, from reading.** The primary's group cannot give up a piece at all, and is emptied. That drops all its keys, and any round that no partition has published, though those records may be sound.

**Test.** `known-issues/run damaged-record-needs-new-cluster` is expected to fail.

# Building the follower: copies as ordinary rounds

**The problem.** [The design](followers.md) gave a follower an inbox in every manifest, four new kinds of record (`COPY`, `CUT`, `APPLY`, `RESYNC`), reports between its groups and a third writer.
All of that serves one rule: no group applies a record until every group holds its share of it. A partitioned cluster already has a mechanism with just that rule, the two-phase commit of a round.

## The options

| option | new state | for | against |
| --- | --- | --- | --- |
| The inbox, as designed | A list of records in each manifest and checkpoint | Groups copy ahead of each other | Every rule between groups (`GroupAgreement`, `RoundHistory`, trimming, joint backups, alignment) must be shown again for rounds that prepare nothing |
| Log the source's records unchanged, and apply them on arrival | A position | The least code | A disaster tears the batches that only some partitions have |
| One round of the follower for each of the source's | A position | The follower is an ordinary cluster at every moment | It needs two commits a round, as the source does, so one with slower disks never catches up |
| **The same, with any number of the source's rounds in one** | A position | As above, and it catches up | A follower that is behind skips some of the source's snapshots |

We took the last. The inbox is then the `PREPARE` that a manifest can already hold, a cut is a `ROUND`, a report is a vote, and a resync is a round whose `PREPARE` holds an image.
`Builders`, `BuilderLink`, `RoundVoter` and `GroupAgreement` did not change, but for one argument. `cuts.pml` still applies: this is its case of an inbox with one cut in it.

A round takes a quarter of the records that wait, and at least one. So a follower that keeps up has every snapshot. A builder that cannot fit so many in one record votes no, and the primary halves the count. A no to a single record means images.

With one partition on both sides there are no rounds: each record is logged as a `COPY`, and applied when that commits.

## What else became smaller

| the design | as built | why |
| --- | --- | --- |
| A `FollowerWriter` | A `Copier` within the two writers that exist | A promotion changes the role within an epoch. A fence needs the same switch, "log nothing of your own", in those writers anyway. |
| `FENCE`, `RESUME`, `RELEASE` and `TAKE` as four records | One, which sets the `Lineage`. With partitions it rides on an empty round. | They differ only in that value. |
| An origin in every `PartId` | Ranges of its number: one for each timeline, and one for each joined stream | No format changes, and an ordinary cluster's names stay as they were. |
| The `TAKE` is recorded at the coordinators before any write | It is not. A follower that has had a forced recovery since it copied the fence takes over with the offset of the fence's whole epoch. | That passes every epoch which a lost `TAKE` can have led to, and seq jumps. It saves a write to the coordinators while writes wait. |
| `AskFence`, `Ready` and a repeated `Released` | The follower's primary repeats its lineage, and the owner's only answers | Neither keeps anything about the other. |
| The follower's keys in every partition | Only in its primary's group | They are spare copies, and their merges would have tied each partition to its stream's `PUBLISH`. |

Only the `RELEASE` goes to the coordinators. With partitions it is told only once some partition has published it too, so no forced recovery can lose it.

Two things that the design missed:

- A follower's records and seqs have different epochs, and `EpochHistory` had one list for both. A cluster that shares its history now keeps its own log's apart.
- A restore or `recover --new-cluster` from such a log must forget the lineage, name the history id as an ancestor, and pass the epochs of its tokens, which its own log never had.

## Wrong guesses

- **"The exporter never ships the release, since a cluster that follows exports nothing."** That check runs for each request, and a stream that is open is fed at each commit. The follower copied the release as a record, went to the next timeline as a follower, and no cluster took writes. Every first run of a promotion ended so. A stream now stops before a release.
- **A vouch of an earlier timeline** stayed at the head of its queue for ever, so a cluster that had been promoted and had handed back refused reads 5 s later. Only the third change of places in one scenario showed it.
- **A forced recovery of a follower voids its fence.** That is safe, but a takeover in doubt counts as forced too, and the old owner may have released: then neither would ever take writes. The jump above replaced it.
- **The old owner tells the release from its log.** It forgets that once it has copied the `TAKE`, just when a follower that has lost its `TAKE` asks again. It now tells it from the record.

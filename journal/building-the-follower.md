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
| The `TAKE` is recorded at the coordinators before any write | It is not. A follower that may have lost one in a forced recovery takes over with the offset of the fence's whole epoch. | That passes every epoch which a lost `TAKE` can have led to, and seq jumps. It saves a write to the coordinators while writes wait. |
| `AskFence`, `Ready` and a repeated `Released` | The follower's primary repeats its lineage, and the owner's only answers | Neither keeps anything about the other. |
| The follower's keys in every partition | Only in its primary's group | They are spare copies, and their merges would have tied each partition to its stream's `PUBLISH`. |

Only the `RELEASE` goes to the coordinators. With partitions it is told only once some partition has published it too, so no forced recovery can lose it.

Two things that the design missed:

- A follower's records and seqs have different epochs, and `EpochHistory` had one list for both. A cluster that shares its history now keeps its own log's apart.
- A restore or `recover --new-cluster` from such a log must forget the lineage, name the history id as an ancestor, and pass the epochs of its tokens, which its own log never had.

A hold that comes to nothing is followed by 2 s in which the owner starts no other. The design had no such pause, and a command that kept trying would have fenced again one round trip after each `RESUME`.

## Another number of partitions

A group copies one *stream* for each of the source's groups that has any of its listings or keys (`SourceShare`). The first stream gives seqs, time and configuration, and the others only change the index.

| question | chosen | the other way |
| --- | --- | --- |
| Who drops other partitions' listings? | Every node, as it applies a segment | The leader could put their positions in the record, off the loop. It would have to open each file a second time, and a merge's record would grow by a byte for each such listing. |
| Who renames, flattens and filters the records? | The leader, once (`Translator`) | In `Replay` it would run on every node, and a `PREPARE`'s encoded commit would need its stream's number. |
| What is a round of a source with one partition? | Any record that moves seq, configuration, epoch or role, named by its position | Merges and sweeps need no round, so each group logs them by itself. |
| What does the old cluster do after the promotion? | It relays writes | It could copy the new owner by image, since the code is symmetric. But a segment that was joined and split again can meet another of the same name in that cluster's own directory. |

The scenario of four pairs of layouts passed at its first run. About 230 seeds of other layouts under faults then failed four times, for three reasons:

- **Damage was blamed on the wrong file.** An image's segment was opened under the source's name and renamed afterwards. A flipped byte named a file that the node did not have, or that was sound, and the node would not start.
- **A partition could not be recovered.** `GroupAgreement` answers a partition only while the primary has no attempt open, and a follower's primary waited for its vote for ever. It now withdraws an attempt when a builder has been silent for a second.
- **A new follower was an owner for one record.** Its log began with the configuration and then the turn, and a replica that had committed just the first passed for the owner of timeline 0. The turn now comes first.

After those mends, 160 seeds of other layouts passed: all six pairs of 1, 2 and 4 partitions, with 63 promotions. So did 100 seeds of the usual mix, with 77. Real processes went from 1 to 2 and from 2 to 1 under the checker, with 3,000 listings.
No time or rate of a change of layout has been measured.

## Wrong guesses

- **"The exporter never ships the release, since a cluster that follows exports nothing."** That check runs for each request, and a stream that is open is fed at each commit. The follower copied the release as a record, went to the next timeline as a follower, and no cluster took writes. Every first run of a promotion ended so. A stream now stops before a release.
- **Three weakenings were not caught at first.** The mutation test builds a parameterized scenario with its fields' defaults, which is one partition, where a follower has no rounds. And two parts of one name did no harm in a scenario that only counted listings. Each now has a scenario of its own.
- **A vouch of an earlier timeline** stayed at the head of its queue for ever, so a cluster that had been promoted and had handed back refused reads 5 s later. Only the third change of places in one scenario showed it.
- **A forced recovery of a follower voids its fence.** That is safe, but a takeover in doubt counts as forced too, and the old owner may have released: then neither would ever take writes. The jump above replaced it.
- **Only a forced recovery that finds the fence in its log can have lost a `TAKE`.** A node of the old owner that has not yet heard of the release could ship the fence again. So the doubt stays until a `TAKE`, or until the owner has vouched to this very primary.
- **The old owner tells the release from its log.** It forgets that once it has copied the `TAKE`, just when a follower that has lost its `TAKE` asks again. It now tells it from the record.

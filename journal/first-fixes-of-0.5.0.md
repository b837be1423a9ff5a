# The first fixes of 0.5.0: what testing them showed, and what is left

Testers and fixers are models. Each bug has its own entry.

## What the first whole run found

Each fix had passed its own tests. Together they failed five tests of the simulator and the tests of earlier releases.

- Two of 3,520 seeds of `partitions` showed a livelock that needed two fixes at once: a new leader spent its grace asking the other groups, and an empty node deposed a leader in doubt. Neither author had run more than a few hundred seeds.
- Three weakenings went uncaught or changed their symptom, and one scenario's faked answers outlived their purpose.
- Deleting the gates for 0.3.0 took one that was still needed: the tests of earlier releases waited for a third standby, which those never have.

## What the second whole run found

- The fuzzer's seeds recursed for ever on the new message that holds another.
- A doubt about old primaries also struck a new cluster's first disk, and `recover` [missed a quick repair](bugs/recover-ends-at-mendable-damage.md#it-came-back).
- `KafkaRecoveryIT` once got HTML from a node's port. By reading, a test could be given the ports of a Kafka worker that was stopped. Ports now go out in turn.
- Seed 2660 of `partitions` showed [a real race](bugs/founding-leaves-partition-behind.md). In seed 3681 of `cluster` the checker ran while a write was on its way, and did not know of it. A reviewer found both changes to the checkers justified.
- Three weakenings went uncaught. A detour now stood in for the relay, a noted proposal covered for the witnesses, and one scenario had assumed which node holds the best log. Each scenario again needs just its own rule. The reviewer found them as strict as before.
- Watching a replaced cluster's records showed that a slow restore of a lost record can write the new cluster's roster there. That is [mended](bugs/slow-restore-writes-foreign-roster.md). Two cases of `BackupDownloadTest` should also compare whole descriptions again.
- `OtherClusterTest.theRefusalOfAListedNodeOfItsOwnIsFinalAtOnce` once saw two requests on a busy machine. By reading, the first was hedged. It now counts over 20 searches, which nobody else has reviewed.
- `GatheredExportTest.passingRefusalsChangeNoLine` once counted an ask too many. A share also ends after 50 ms, so the count depends on load. It now requires that no ask is repeated, which nobody else has reviewed.
- `FullLinkTest.aLinkWithRoomForAThirdOfTheCopiesCarriesEachFileOnce` failed, and passes again only because later changes moved its timing. It failed 2 of 94 other seeds before any of them: a standby may never begin to share merges' files. Commit `7d58c0bf` has a fix and its entry, and is in the history but not in the tree.

## The sink

Three rounds of fixes to ties and to moved keys each gave a tester new finds, eight in the last. They stay, since what they replaced revived deleted listings after any killed worker, and dropped changes after any added partition.
But the sink is guessing at what only the index could know: which record wrote a listing. More rules in the sink are unlikely to end this. What is left to try is a tie-breaker that is stored beside the version, or going back to 0.4.0's rule that the first of equal versions wins, with a dead letter for each that differs. [The first was then built](kafka-origins.md).

## Tests that a reviewer found less strict

| test | state |
| --- | --- |
| The checker takes the first unexplained seq for the rise of the formats, and `ReleasedDataIT` compares no seqs after that rise. | Both are now tied to evidence. The loose checker also supposed a rise where there had been none, and so failed three tests of earlier releases. Not reviewed again. |
| The oracle calls the product's phrase matchers. | Still so. Independent properties cover phrases, minus signs, `words` and `$not`. |
| `OneHistory` excused every `ALIGN`, simulated tokens had one cluster id, and the Kafka tests left two defaults out. | Mended by their authors, and not reviewed again. |

## Leads with no test, all from reading

- With partitions, a plain `recover` cannot give up one damaged record. A stopped cluster can be backed up only after `--new-cluster`.
- The checkers of real processes do not know the new jump in seq.
- Backups in an object store: if `tessera.run` or a description cannot be read for a moment, a run may forget the abandoned ones, or take a sound backup of a killed run for abandoned. A name may be used again while an abandoned description's delete is on its way. No tester has run that design, nor the dashboard's fixes.
- The dashboard may say "Serving" while a group's only standby is full. Sick nodes can keep displacing a sound standby. `$not` of the phrase `dr. martens` selects "DrMartens".
- The Kafka sink: a task that stands still can reorder tied records, and timestamps that go back can drop one after compaction and a rewind.
- An earlier release's `take --keep` removes the backup of writes that a recovery gave up.
- `import` reads `31/01/2026 09:30-10:30` as a time with an offset. `$stored` ignores attributes' names, which was seen once.

# The first fixes of 0.5.0: what testing them showed, and what is left

Testers and fixers are models. Each bug has its own entry.

## What the first whole run found

Each fix had passed its own tests. Together they failed five tests of the simulator and the tests of earlier releases.

- Two of 3,520 seeds of `partitions` showed a livelock that needed two fixes at once: a new leader spent its grace asking the other groups, and an empty node deposed a leader in doubt. Neither author had run more than a few hundred seeds.
- Three weakenings went uncaught or changed their symptom, and one scenario's faked answers outlived their purpose.
- Deleting the gates for 0.3.0 took one that was still needed: the tests of earlier releases waited for a third standby, which those never have.

## Tests that a reviewer found less strict

| test | state |
| --- | --- |
| The checker takes the first unexplained seq for the rise of the formats, and `ReleasedDataIT` compares no seqs after that rise. | Both are now tied to evidence. The loose checker also supposed a rise where there had been none, and so failed three tests of earlier releases. Not reviewed again. |
| The oracle calls the product's phrase matchers. | Still so. Independent properties cover phrases, minus signs, `words` and `$not`. |
| `OneHistory` excused every `ALIGN`, simulated tokens had one cluster id, and the Kafka tests left two defaults out. | Mended by their authors, and not reviewed again. |

## Leads with no test, all from reading

- A whole partition restarts on old disks while no primary answers. A node that returns later may drop records that it does not know to be committed.
- With partitions, a plain `recover` cannot give up one damaged record. A stopped cluster can be backed up only after `--new-cluster`.
- `experiments/recovery.pml` lacks old disks, a lost record and a re-index. The checkers of real processes do not know the new jump in seq.
- The Kafka sink: a task that stands still can reorder tied records, and timestamps that go back can drop one after compaction and a rewind.
- An earlier release's `take --keep` removes the backup of writes that a recovery gave up.
- `import` reads `31/01/2026 09:30-10:30` as a time with an offset. `$stored` ignores attributes' names, which was seen once.

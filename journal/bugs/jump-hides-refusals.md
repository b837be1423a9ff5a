# After a jump of seq, `settle` vouched for no older try

**Found by** a model that checked a record of clients: [189 flags in one run](../final-check-of-0.5.0.md), each a `never_applied: false`, some for keys that had been refused before the jump.
A second model read that `keys_kept_ms` grows only with commits.

**Cause.** [The fix for lost keys](lost-writes-settle-never-applied.md) kept one time, that of the last loss, and applied it to every refusal. A stored refusal has no time of its own.

## What can be proved

A key that has no answer from before the jump proves nothing: its write may be in the part that was given up. A refusal proves that no try was applied in any history that has it.
So the question is whether the lost history had it. The first guess was that any refusal from before the jump will do. Three runs show otherwise, and in each the key is applied and acknowledged in a history that is then lost.

| run | rule |
| --- | --- |
| A primary logs the refusal and dies. Its successor lacks it, and applies a repeat. A forced recovery then goes on from the first log. | The refusal must be known to be committed. |
| A first jump goes back to before the refusal, and a repeat is applied. A second jump goes on from disks that have it. | Only one leap may lie between the last committed record's epoch and the new one. This is the evidence that keeps seqs from being issued twice. |
| The same, with a restore or a new cluster in place of the second jump. | Neither vouches for anything older. A backup cannot know what its cluster did later. |

## Where the age is kept

| option | verdict |
| --- | --- |
| A time or a position in each refusal | Runs are built off the loop, before their position is known, and a time does not say what was committed. Not built. |
| A mark on each run, in the manifest | Must follow runs through merges, images and the renaming of a restore. Not built. |
| **One time in the record that opens the epoch: all runs that are older were committed** | Runs have their times already. A merge with a newer run can only lose the proof, never forge one. Chosen. |

`SharedKeys` works the time out, and `KeyLosses` keeps one for each loss of the last eleven minutes. The new primary dates its keys from that time on, and merges none of them with older ones.
With partitions the loss is noted when the epoch opens, and its time moves to the first round's.

## Three smaller faults

- `keys_kept_ms` came from the committed state. It now comes from the primary's own served time, which runs while it is idle.
- A settle that waited on a node across a recovery compared its old `age_ms` with a new `keys_kept_ms`. The node now adds the time for which it had the request.
- A primary that knows of a partition with writes that it lacks, or whose new cluster is not aligned yet, had noted no loss so far. It now vouches for no earlier try. This came of reading the code.

**Tests.** In `LostKeysTest`, six cases failed before: four of a refusal before a jump, and two of an idle cluster. The first two runs above are scenarios, which fail under `UNCOMMITTED_REFUSAL_VOUCHES` and `REFUSAL_VOUCHES_ACROSS_TWO_JUMPS`.
`SHARED_KEYS_ARE_MERGED_WITH_NEW_ONES` shows the rule for merges. `aKeyThatWasSettledBeforeARecoveryKeepsItsAnswer` required the old behaviour, and its successor requires the whole first answer. The server's `WritesTest` has the settle that waits.

**What is left.** After a power cut a log may not know that its last record was committed, so a refusal there, or in the same 250 ms, is not vouched for. Nor is any after a recovery that had to leap twice.

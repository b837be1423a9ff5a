# salvaged-keys-mid-upgrade

**Found by** the model that tested the fix of [`lost-keys-settle-never-applied`](lost-keys-settle-never-applied.md).

**How it showed.** Upgraded nodes gave up a run of keys before the formats had risen. A settle then said `never_applied: true` of a write that was there.

**Cause.** The time of the loss is kept in the checkpoint, which 0.4.0 could not read with it. So it was not kept at all.

**Fix.** Every format shows that a history begins with a salvage. Under 0.4.0's formats, a node that reads such a checkpoint takes that checkpoint's own served time for the time of the loss, which cannot be too early.
The rise of the formats sets it once more, so that images are the same on all nodes. The node that answers the client applies its own bound too, since the primary may be of 0.4.0.

| option | verdict |
| --- | --- |
| Say `never_applied` of no key until the rise | It fails the Java client's `settle` in every upgrade. |
| Write the time after the last field that 0.4.0 reads | A node of 0.4.0 drops it at its next checkpoint. |
| Store it under a reserved idempotency key | 0.4.0 would carry that, but a salvage by 0.4.0 itself leaves none. |
| Bound it by the checkpoint | Taken. |

**Tests.** `RecoveryTest.norIsItBeforeTheFormatsRiseOrAfterThat`. `anUpgradeWithoutASalvageVouchesForAllKeys` is its control.

**Cost.** In a cluster that has ever given up a piece, a settle during the upgrade cannot vouch for a try from before a node's restart, or before the rise.
A node that still runs 0.4.0 answers its own clients as it always did.

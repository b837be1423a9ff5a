# A request to train a codebook missed the writes before it

**Found by** a model in [the last check of 0.6.0](../final-check-of-0.6.0.md), on real processes with three partitions.

**How it showed.** 6,000 vectors were acknowledged, and `POST /v1/config/codebooks` followed at once on the same node. It got 400, `"look" has too few vectors`, which is not retryable.
By the code, the manual's "after a change of model, train at once" could likewise sample vectors that had been replaced, and a field that had just come into force could be "not a vector field".

**Cause.** The node that takes the request trains, and it read its own newest snapshot. That may be `--max-lag` behind.

**Fix.** It first waits for a fresh snapshot, for up to 5 s, and otherwise answers `too_stale`. Its snapshots never go back, so the count and the sample that follow are as fresh.
The training that the primary starts by itself needs no such wait, since it looks again every few seconds.

**Test.** `ConfigTest.aNodeThatIsBehindTrainsNoCodebookAndRefusesNoneForGood` failed before.

The same route ignores idempotency keys and deadlines, unlike the other changes of the configuration. A repeat only trains again, so the manual now says that.

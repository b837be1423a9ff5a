# A feed was told to wait for room until its deletes had expired

**Found by** a model tester of the fixes, in two forms. [One fix](plain-deletes-free-nothing.md) caused the first, and [another](put-lifts-cap-on-held.md) widened the second. No release has either.

| how it showed | |
| --- | --- |
| `refused-delete-revives-listing` | Absent listings took half of a disk. A batch had a late put and a delete without a version. It got `unavailable` until the put's own delete had expired, and then revived the listing. |
| `refused-batch-holds-up-feed` | They took a quarter. A feed repeated a refused batch with an early patch, and its next batch, with the late put, waited as long. An acknowledged patch was lost too. |

**Cause.** `unavailable` tells a client to repeat the batch. Only expiry ended this refusal, and the time passed meanwhile. So the cluster itself made a put later than `--keep-deletes`.

**Fix.** No batch is told to wait for that room while the time passes. The refusal is `too_large`, which is final, is remembered under the key, and names the line. On a short disk the time stands still, and it stays `unavailable`.
A batch with an awaited put is spared the refusal of a delete too. A patch whose put is in its own batch is not refused, since nothing stays held.

| passed over | why |
| --- | --- |
| Stop the time while such batches are refused | The feed would wait for ever, and no other delete would expire. |
| Have no share | Held patches would again fill a disk, and keep out the puts that free it. |
| `precondition_failed` | It is final too, but `import` takes it for a listing that has changed. |

**Tests.** In `ExpiringDataTest`, `norForADeleteInItsBatch`, `noBatchIsToldToWaitForRoomWhileDeletesAge` and `aPatchWhosePutFollowsInItsBatchNeedsNoRoomToWait` failed before.
The tester's first script holds unchanged. The second holds once its feed drops the line that a 413 names; as written, it stops at any 413. `VersionsOnSmallDisksTest` takes the new code with this detail only.

**Cost.** The refused line is the client's to send again, even if the room would have come a second later. A client that repeats a final refusal, or stops on it, still delays its own puts.

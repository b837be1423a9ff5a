# A burst of merges passed the limit on pinned bytes

**Found by** `PinsTest.aPinEndsAtTheLimitOnBytes`, which looks once a second, after a change to flushes had shifted its timing. It saw 229 KB pinned under a limit of 131.

**Cause.** A merge may retire an eighth of the index, whatever the limit. Once sixteen like segments had gathered, seven pairs became due together, and all were logged between two reclaims.
Looking every millisecond showed the limit passed by half for 271 ms.

| option | ms past the limit by half |
| --- | --- |
| Reclaim at the commit that passes the limit | 991. The files still wait for a checkpoint, and in that run one seems to have been slow. |
| Keep large merges' records 0.5 s apart, unless there is any merge debt | 502. The burst is itself debt. |
| **The same, unless the debt is over half of what stops writes** | 0 |

A cramped disk is exempt too, since its merges are what frees it. `aBurstOfMergesIsSpreadOutToKeepTheLimitOnBytes` is the test.

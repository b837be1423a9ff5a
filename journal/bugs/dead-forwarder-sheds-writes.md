# The primary shed writes by the wrong measure

**Found by** the model that tested faults. `Backlog` took the bytes of unanswered bodies for the work ahead, and that was wrong in both directions.

## Too much: `dead-forwarder-sheds-writes`

**How it showed.** A plain replica was killed while the primary parsed three batches of 2.5 MB from it. The idle primary then answered every write with `overloaded` for 4 s, in 3 of 6 rounds.

**Cause.** The primary asked the dead node whether their clients still waited, and counted the batches until the questions expired.

| option | verdict |
| --- | --- |
| Drop a sender's questions when its connection ends | A paused node or a dark zone ends no connection. |
| Leave a batch out whenever its question is open | Under real overload most batches are asked about, and the answers are slow for the same reason. Shedding would ease just then. |
| **Leave it out once its question has been open for 250 ms** | Chosen. It counts again if the answer is yes. |

**Test.** `SheddingTest.theBatchesOfADeadNodeTurnNobodyAway` failed before. The tester's script waits for exactly two standbys, so it no longer starts. With three, and a fifth node as the replica, writes stopped for 0.1 s at most in ten rounds.

**What is left.** Those batches keep their part of the 64 MiB for unanswered writes for the 4 s, since they do hold that memory.

## Too little: short patches of long listings

**How it showed.** Three to eight batches of title patches, of 0.4 MB each, had 20 to 28 MB indexed each. On cold nodes a small write behind them waited past 10 s. By their bodies, 150 such batches would have been let in at once.

| option | verdict |
| --- | --- |
| Add that work to the batch's cost | Every write would then be shed, small ones too, for as long as one seller kept two such batches in flight. |
| Look up each listing's size before admitting | That does the flush's look-up twice, on the hot path. |
| Let small writes pass | It breaks [the order](../write-order.md). |
| **A bound of its own, by the mean size of a listing** | Chosen. Only batches with over 256 KiB of such work are refused: behind 256 MiB of it, or 32 MiB once a write has waited 1 s. |

**Test.** `SheddingTest.shortPatchesOfLongListingsAreShedAndSmallWritesAreNot`.

**What is left.** The tester's first burst of eight still gets in whole: it is what follows that is now refused. The two bounds were reasoned and not tuned. A few very long listings among many short ones are underestimated.

# Recording three partitions in three rows

The tester was a model that wrote none of the work since `a0bc4e29`. It wrote its own client and checker from the manual, in Python. They are not in the repository.

## Method

Twelve nodes, a transient thirteenth, three coordinators founded by `touch new`, and SeaweedFS shared four crowded cores. There were 6,000 ids, a few of them busy.
Ten writers sent batches with keys, late and tied versions, `or_equal`, `add`, `if`, filters and `invalid=skip`. They hung up, repeated and settled on any node.
Eight readers, two exporters and a backup ran beside them. Afterwards the committed batches were replayed in a model, and every answer was compared with its snapshot.

Leaders were killed, paused and cut off, and came back with old and empty disks. A row was cut off, a coordinator emptied, a primary and a builder left alone, and a transient builder stopped.
After every node was killed, groups were recovered by force without their leaders, once with the record lost.

## The promises

These are the sums of six runs, which committed 3,764 batches. A short seventh, with the final checker, held throughout, restore included.

| promise | checks | broken |
| --- | --- | --- |
| Saved: seq has no gap but at a recovery, and follows real time | 3,764 | 0 |
| `missing`, `stale`, `matched` and `rejected` are right, and each `if` held | 3,764 | 0 |
| A key has one final answer, also when it is settled | over 5,000 | 0 |
| One prefix: gets, searches with totals and facets, exports | 10,542; 20,586; 236 | 0 |
| `fresh` has every acknowledged write | 9,404 | 0 |
| A token's write is seen | 4,899 | 0 |
| Lag is bounded | 5,210 | 0 |
| A cursor keeps its snapshot | 6,988 | 0 |
| Every refusal is a documented one | over 100,000 | 0 |
| A backup that verifies can be restored, and has all that preceded it | 4 | **2**, both before the fix |
| seq goes on after a restore | 2 | **1** |

## Finds

| find | outcome |
| --- | --- |
| A backup that was taken under writes could not be restored. | [Mended](bugs/backup-with-open-round.md). |
| `recover` of a partition called its builder the primary. | Mended: it answers as a handover does. `StoppedPartitionIT` asserts that, but was first run after the fix. |
| `recover` is refused on a node without the best log, where the manual said any node. | The refusal names the node, and the manual now says so. |
| After a forced recovery, a partitioned restore went from seq 10000000002016 to 10534176012000. Its listings were right. | **Open**, as `restore-after-recovery-jumps`. A restore counts rounds afresh, so `RoundLog.endOfEmptyRound` compares the epoch with none, and sees a forced one. |

## The tester's mistakes

- It took a restored cluster's first snapshot for the backup's, and reported wrong exports and keys. A restore takes one seq, which the manual did not say. Judged at the backup's snapshot, both records hold.
- Its first run did not follow `recover`'s refusal, and ended with ten writes unsettled.
- SeaweedFS names sockets after its ports, outside any network namespace. Three at once spoiled each other, so one run has no backup. The other two were stopped, and are not counted.

## Not covered

The flood reached 2,048 searches a second in all, so waves were probably never batched. Hedges and an export's repeated asks were provoked, but not counted.
There was no power loss, no TLS and no recovery that gives writes up. No time of a takeover was judged, and a 412 was not checked against the model. There is no feed of changes.

## Repeated after the last fix (c0994d48)

Seven faults ran on one cluster: the primary and a builder killed, a builder paused and cut off, a row cut off, and old and empty disks. Every promise held over 667 batches, and no gap in writes passed 2.5 s.

Three more clusters had run just before, at a load average of 180 on 32 cores. They showed no loss or wrong answer, and only the known jump in seq after a restore.
One ran out of time after five of its twelve faults. In it, killing the primary stopped writes for 31 s. We put that down to the load, but did not trace it.

# power-cut-forgets-last-commit

**Found by** the model that fixed [`returned-node-drops-last-copy`](returned-node-drops-last-copy.md), as what that fix left.

**How it showed.** A replica lost power a moment after a write. The whole group then returned with older disks, and the replica dropped the last copy.

**Cause.** The record was in the log, and the word of its commit in the identity. A power cut could keep the first and lose the second.

**Fix.** A replica knows that a record is committed before it appends it. The check in the record's frame now says so, and recovery finds the record by that frame. So both survive or neither, with no further write or sync.

| option | verdict |
| --- | --- |
| Sync the marker before each append | Every replica would wait for a sync at each record. |
| Mark the whole log as having only committed records, and clear that before becoming a standby | It fails the wrong way: a mark that stays makes an uncommitted record readable. |
| A stamp after the last record | It can lie in another page than the record. |
| The frame | Taken. |

**Cost.** 0.4.0 would take such a frame for a damaged one. So until the formats rise a replica uses the marker, as a member does.

## Suspicions about the marker

| suspicion | verdict |
| --- | --- |
| A sync with no room ends the node. | True where a file system reports that only at the sync, as for every sync. A replica no longer writes the marker. A member also syncs its log for each record, and must end if that fails. |
| A slow write stalls the loop. | True, and gone for a replica. A member's loop still makes it, beside its three writes to the log for each record. |
| A power cut can tear the identity's first block. | True: the marker made that block the most written of the file. It now has a block of its own. |
| A restored cluster's old disk raises no doubt. | The exemption is sound: nothing commits under the roster from before the first takeover. But disks from after that raised none, as in any cluster, and a real run gave seq 4 twice. [A noted commit](../commits-at-the-coordinators.md) mends that. |

**Tests.** `LastCopyScenario.aReplicaKeepsALostWriteThatReachedItsDiskJustAsItsPowerFailed`, in each kind of group, which fails under `FRAME_DOES_NOT_TELL_OF_THE_COMMIT`. `RecoveryTest.aCommitIsRememberedWithoutAWriteToTheIdentitysOwnBlocks`.
The scenarios of the marker now run on the previous formats. Those of a node that never saw its write committed damage the frame in place of the marker.

# stopped-cluster-gives-no-backup

**Found by** a model, from reading, and then shown on real processes. It lost nothing.

**How it showed.** After a power cut the primary did not return. Both standbys had every write, and neither gave a backup.

**Cause.** A backup has every acknowledged write, so it begins with a fresh read. A cluster that waits cannot give one. With partitions every group must also hold the same round.

**What worked before the fix.** With all nodes stopped, one directory of each of three groups was copied. The copies and empty nodes got new coordinators, `init --cluster-id` and `recover --new-cluster`. That cluster gave a backup with every listing, and the originals were not touched.

**Fix.** `take --best-effort` polls the nodes, and each group's best log gives an image of its last record, committed or not. A restore brings the images to one round by the `Alignment` of [a new cluster](../new-partitioned-cluster.md).
It is another kind of backup, which `--keep` and a restore must tell from a whole one. So its description says so, and it shares a directory with no other. A plain `take` is still refused, and names the option.

| passed over, by reasoning | why |
| --- | --- |
| Let a plain `take` fall back to it | The cluster waits because nobody can show that these nodes have every write. A nightly `--keep 1` could replace a whole backup with an old disk's. |
| Image the committed state | A standby hears of a commit after the client does, so the last acknowledged batch would often be missing. |
| Stage the last records, as a leader does | They may yet be dropped, and the image is written off the loop from the same journals. A copy of the state has its own. |
| Align on the nodes | An image would have the id of a record that no log has, and the partitions would need a second exchange. |
| Fall back to a shorter log if the best is damaged | The backup would silently lack writes. The refusal names the node to stop. |

**Tests.** `BestEffortBackupTest`, `BackupIT.aClusterThatWaitsGivesOnlyABestEffortBackup` and `BackupDownloadTest.aBestEffortBackupNeitherReplacesAnotherNorIsReplaced`. The known issue's script expected a plain `take` to succeed, which the first row rules out, so the second of these replaces it.

**Cost.** The node writes two checkpoints, and holds a second copy of its deletes and patches until the backup ends.

**What it cannot do.** It is refused if all of a group's running nodes are damaged or empty, if the best log's disk is nearly full, or if a partition has missed a change of the schema. A recovery comes first then, and a copy of the directories keeps what it gives up.

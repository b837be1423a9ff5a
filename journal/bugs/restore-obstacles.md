# Three things stood in the way of a sound backup

**Found by** the second operator tester, a model.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One cut description stopped `take`, `verify` and the restore of every other backup. | Listing the backups threw at the first. | See [the damaged description](verify-passes-bad-backup.md). | `DownloadTest.aDamagedDescriptionStopsNoOtherBackupAndKeepsItsFiles` |
| The top of a new ext4 disk "is not empty". | `lost+found` | It is passed over. | `RestoreOptionsTest` |
| A failed restore deleted a link to the data disk, and the next filled the disk that had held the link. | It removed the directory, and not what it had made. | It removes the entries. | `RestoreOptionsTest` |

`RestoreOptionsTest` fails on the old code. **Cost.** None.

# A failed `cluster up --from` could not be run again

**Found by** the operator tester, a model.

**How it showed.** A port was taken at the first try. Every later one failed with "holds node-1 but no cluster.json".

**Cause.** Clearing a failed start removed the coordinators' directories, and not the restored node's.

**Fix.** A marker says that the first node's directory holds only a copy of a backup, and the next start clears it. Without the marker a directory that someone put there is still left alone.
Options that disagree with the backup are refused before the cluster is created.

**Test.** `BackupIT` fails a restore after the copy and then runs it again. I did not run that test on the old code; the script showed the bug there, and holds.

**Cost.** None.

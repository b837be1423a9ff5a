# `take` exited with 0 beside a damaged description

**Found by** a model that tested the first fixes of backups, on SeaweedFS.

**Cause.** The check of the other backups looked only at those that could be read. Yet such a backup cannot be restored, and stops all pruning.

**Fix.** `take` makes its own backup, names the description and exits with 1, as for a damaged file.

**Test.** Three cases of `BackupDownloadTest` had expected success there, and now expect the failure and the new backup.

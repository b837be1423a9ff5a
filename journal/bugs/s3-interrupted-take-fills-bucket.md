# Killed runs filled a bucket with a quota

**Found by** a model that tested the first fixes of backups, on SeaweedFS. It is [`interrupted-take-fills-disk`](interrupted-take-fills-disk.md), whose fix had left object stores out.

**Cause.** A run could delete there only after it had written its description.

**Fix.** It records the files that it means to have, and may then delete all others. See [names in object stores](../backup-names-in-object-stores.md#the-second-design). Unfinished uploads are aborted first too.

**Test.** `S3BackupTest.whatAnInterruptedRunLeftGoesBeforeMoreIsCopied`. `aLateDeleteOfWhatAnInterruptedRunLeftRemovesNoLaterFile` guards the new deletes, and so passed before.

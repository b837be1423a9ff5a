# The loss of the newest log file went unseen

**Found by** the operator's-tools tester, a model. That file was removed on the primary and on the one standby that had the last writes. The cluster resumed without them, logged no error, and
issued their seqs again.

**Cause.** Nothing outside a log file said that it existed, so both nodes passed for witnesses.

**Fix.** The sync of a file's first record also notes the file's number in `identity` (`LogNote`). A node that starts without that file, or finds it emptied, logs an error and reports another disk id.
Two such nodes are no evidence, so the cluster waits.

It keeps the records before the lost ones. Starting empty, as it did for other lost files, would be worse here: a job that cleans up `log-*` on every node would cost the whole catalogue. Files are named
after the disk id, so the note counts the losses, and the id that a node reports is the stored one plus that count. The note lies in bytes that earlier releases do not read, so a node can go back.

**Test.** `RecoveryTest.theLossOfTheNewestLogFileChangesTheDiskIdAndCostsNoOtherRecord`, which failed before.

A later tester removed every log file of nodes that had no checkpoint yet. They started empty, as they must, but said so only in a warning. It is an error.

**Cost.** One more sync for each log file, so one in 32 MiB. Not measured.

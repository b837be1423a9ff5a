# A backup's file that root had copied in ended the node

**Found by** the third operator tester, a model.

**How it showed.** A segment was lost on every node, and root copied it from a backup into the directory of a node that runs as a service user. The node exited with 70 at once, and after each restart.

**Cause.** Every file was opened for writing too, and that failure is fatal.

**Fix.** Such a file is opened only to be read, and is removed by its name and never cut short. One that cannot even be read is named once in the log, and tried again in each round.

**Test.** `RecoveryTest.aBackupsFileThatIsAnotherUsersMendsOnceItCanBeRead` failed before.

**Cost.** None.

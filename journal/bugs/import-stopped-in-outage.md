# An import that was stopped in an outage said nothing

**Found by** the clients tester, a model. After SIGTERM while the cluster took no writes, the command exited with 1, with no error and no `--from-line`.

**Cause.** The line was known only once the writer had closed. That waits a minute for its batches whatever the interrupt, and the JVM is halted after 30 s. A read of standard input ignores interrupts too.

**Fix.** The ledger knows its first unsettled row at any time. The import runs on a thread of its own, and the command waits 5 s for it after a signal, whatever it is stuck in.

**Test.** `FilesIT.anImportThatIsStoppedInAnOutageSaysWhereToGoOn` failed before. It also checks that every row before that line is stored. The tester's script holds.

**Cost.** A queue entry for each row in flight. Not measured.

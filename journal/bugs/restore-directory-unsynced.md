# `restore` did not sync the directory that it made

**Found by** a model tester of the operator's tools, as a lead from reading.

**Cause.** The command made `--data` with a plain call. The store syncs a parent only for a directory that it makes itself. After a loss of power the restored files could be gone, though the coordinators named that node as their only holder.

**Fix.** The command makes it as the store does.

**Check.** Under `strace`, the parent was synced no time before and once after. There is no test in the suite, since the command works on the real file system and no loss of power can be played there. The cost is that one sync.

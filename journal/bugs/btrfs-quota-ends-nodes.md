# On btrfs, nodes at their quota exit and cannot start

**Open. Found by** a model that recorded the core of 0.6.0 under faults.

**How it shows.** Three nodes are on btrfs, each under a quota of 120 MiB, and another file takes the rest. After 20 s the primary hands over, all three exit with 70, and each start fails with "no room to write identity". No data was seen lost. It showed in 3 runs of 3, and not on ext4.

**Cause,** from the stack traces. `IdentityFile.write` takes it that an overwrite needs no room, which is false where every write is a copy. `Ballast.shrink` cuts its file in mid-block, which needs room too.

**A fix to try.** Cut the ballast at whole blocks, and to nothing if that fails. Write the identity with the ballast's help, and if that fails refuse the promise and go on serving. The commit marker and preallocated log files are overwritten too, so the simulated disk needs a mode in which that takes room.

**Test.** `known-issues/run btrfs-quota-ends-nodes` is expected to fail, and its control passes.

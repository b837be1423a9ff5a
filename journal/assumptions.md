# What the code assumes of ZooKeeper, Netty, the JDK and Linux

## The problem

The simulator replaces the disk, the network and the coordinator with models. It can only be as right as they are, and one
model was wrong once: real power loss showed that ZooKeeper does not sync its snapshots. So we listed what the real
implementations of those interfaces take for granted, and checked each against its owner.

ZooKeeper 3.9.6 and Netty 4.2.21 were read as the bytecode of the jars that we ship, the JDK 25 as its sources, and Linux as
its manual page for `fsync`. The last column says so where we only reasoned.

## What changed

**A read of the record was current only by luck of a setting.** `Leader.processSync` answers at once when no proposal is
outstanding, so a deposed leader can answer `sync` and a read with old data. We knew, and relied on each call's new session
being a logged write. But with `localSessionsEnabled` it is not, and since a cluster can run on an existing ensemble that
setting is not ours. The stale read that matters is a claimant's check that it has not been superseded.

| option | |
| --- | --- |
| Say in the manual that local sessions must be off | Nothing would notice if they were on. |
| Ask the server for its settings | Needs its admin commands, which are off by default. |
| **Begin each read with a `multi` that only checks the record** | One more logged write in place of the `sync`. |

A test counts the transactions that reads take. Nobody has staged the deposed leader itself.

**And ZooKeeper does not always exit when its log fails.** Reading did not show that; [fault runs](fault-runs.md#twenty-runs-on-the-finished-product) did.

## What held

| assumed | by | found |
| --- | --- | --- |
| ZooKeeper syncs its log, but not a snapshot or a directory. | `DurableData` | `takeSnapshot()` passes false, and only then is a plain stream used. The atomic stream renames with no sync after. |
| An empty coordinator votes only if told to. | `CoordinatorServer` | `restore` trusts an empty directory only with the file `initialize` or `db.autocreate`. |
| A decoder reads on though reading is off, if it passed nothing down. | `Inbound` | So it does, in `channelReadComplete`, which we override. |
| Small messages are not held back. | `Link`, `Listener` | Netty sets `TCP_NODELAY` itself. |
| A timeout of `connect` looks like a refusal. | `Link` | `ConnectTimeoutException` is a `ConnectException`, and is tested first. |
| An event loop runs its tasks between rounds of sockets. | `Pressure` | `runIo`, then `runAllTasks`. |
| `force(false)` saves a file's length. | `ChannelFile` | `fdatasync` flushes whatever a later read needs, and names the size. |
| A new file needs its directory synced. | `Log`, `SealedFile` | The manual says so. That `force` on a directory does it is not promised by the JDK; power loss on real machines agrees. |
| A mapping can fail or change under a reader. | `CheckedBytes` | The JDK promises only an exception "at some later time", so no answer may rest on a mapped page that has not been [verified](verified-copies.md). |
| One process opens the lock file once. | `FileDisk` | It must: closing any channel to it may free the lock. A node and a coordinator each open their directory once at a time. |

## What we rest on without proof

- **After a failed sync** Linux may keep the unwritten pages in its cache, marked clean. A restarted node
  [writes them again](bugs/failed-sync-trusted.md), which is taken to make the next sync write them or fail.
- **A torn write spares its neighbours.** Appending to the log, and rewriting its header, touch sectors that hold synced records.
  A disk that garbles them loses power and data at once, which again is damage.
- **Overwriting needs no room**, so a full disk can still promise an epoch. That is false on a file system that copies on write,
  where a full disk may stop the node until there is room. Only ext4 and tmpfs were tried.

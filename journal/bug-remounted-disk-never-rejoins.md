# remounted-disk-never-rejoins

**Found by** a model, working as a tester. It is open. Nothing is lost.

**How it showed.** Three nodes stopped while the primary had logged a write that no standby had. The primary first started on an empty directory, and later on its own. It never served again, and said that the cluster had lost writes.

**Cause.** The empty disk puts the takeover [in doubt](bug-old-disks-lose-write.md), so a node that returns keeps any write that the takeover lacked.

**Why it stays.** Take a second run, in which the write was acknowledged, the power failed before the commit marker was synced, and the standbys came back with older disks. Every disk is as in the first run, and the node has the last copy of an acknowledged write.

| option | verdict |
| --- | --- |
| Drop a tail that the marker does not name | It drops that last copy. |
| Sync the marker before each answer | Every write waits for a second sync, and a standby's tail stays in doubt. |
| Rejoin, and keep the old log beside the new one for good | It would do. But a log that is set aside now ends with its copy, and nothing could read or remove one that stays. Not built. |

The node now says that the cluster *may* have lost its writes.

**Test.** `known-issues/run remounted-disk-never-rejoins`, which is expected to fail.

# Recorded runs of the core (edd1c13b, 0.6.0)

The tester was a model. It ran the release as separate processes on five cores for about 40 minutes. No acknowledged write was lost under a fault, and no recorded read was wrong. There are five finds. Two put deleted listings back on sale.

## Finds

| bug | kind | what happens | script | repeats |
| --- | --- | --- | --- | --- |
| `floor-lets-put-past-filter` | wrong | Once the floor has passed a remembered `delete_where`, a late put of an id that still has versions gets 200 and goes on sale. A fast clock is enough. A late patch that should save a listing gets 200 and does not. | `floor_lets_put_past_filter.py` | 5 of 5; the patch once |
| `reindex-silences-filter` | wrong | After a keyword is re-indexed as text, the remembered deletes by that field keep nothing out. | `reindex_silences_filter.py` | 2 of 2 |
| `btrfs-quota-ends-nodes` | outage | On btrfs at a quota, the primary hands over, all three nodes exit, and none can start. On a full btrfs, one restart stops all reads. | `btrfs_full_ends_nodes.py quota once` | 3 of 3; the restart once |
| `dry-run-stops-writes` | outage | The room that a large dry run sets aside makes a disk that is 27% used count as short. Other writes are refused, and the feed of changes is dropped. | `dry_run_stops_writes.py` | 3 of 3; 1 of 3 in an earlier, slower form |
| `full-disk-refuses-deletes` | promise | When another file has filled the disks to the last block, every delete is refused. An early list had this, and the manual does not. | `full_disk_refuses_deletes.py` | 3 of 3 |

Each script's `--control` holds. The causes were read from the code or from stack traces, and none was proved by a fix.

## What held

| run | counts | result |
| --- | --- | --- |
| `load.py` and `check.py`, with four zones, one of them far, and a step of some node's clock every few seconds, by 3 s to 400 days either way. One run had one partition and six nodes, and one had two partitions and twelve. Zones were lost or cut off, and the far link's delay rose from 15 ms to as much as 3 s each way. | 52,485 requests, 6,173 batches, 44 faults | No violation |
| The same checker on btrfs with real quotas | 30,797 requests, 3,595 batches, 10 faults | Two nodes exited, as in the find. Nothing else broke. |
| `vec.py`: searches by vector and two feeds against a model, through kills, losses of power, pauses, cuts, damage, and full, old and empty disks. 74 codebooks and 77 changes of the schema were accepted meanwhile. One run had two partitions, with dry runs and writes by filter drafted in small steps. One had 4 MiB of index memory. | 7,447 searches, 7,922 repeats at the same snapshot, 523 exports and feeds, 4,851 batches, 52 faults | No violation |
| `held.py`: late versioned lines and remembered filters while two fields changed among eight types, with one partition and with two. It compares each dry run with its write, the feed with whole exports, and the index with the stored values. | 1,141 batches, 300 changes of the schema, 417 feeds, 1,178 ids against a model | No violation. Its model leaves out the ids that filters select. |
| `keys.py`: a key with a scope and fields, on two partitions with TLS, against an administrator's search at the same snapshot | 2,013 pairs, 6 kills and pauses | All equal |

`load.py` and `check.py` are the earlier ledger's, with the new faults added. `ZONES`, `CLOCKS` and `BTRFS` in the environment turn those on. The other three checkers are new, and no violation was planted in them.
`vec.py` does not judge the cause of a feed's 410. The runs with clock steps sent no deadlines. The cores were crowded, so no time was judged but the 60 s of healing.

## Not tried, and leads

- The kernel had no quotas for ext4, XFS or tmpfs, so only btrfs's were used. ZFS, which also copies on write, is untried.
- By reading, merges and re-indexes set room aside as a dry run does, and so may drop the feed on a half-full disk. An added field did so once, but the disk really came down to 3 MiB free.
- A build that keeps the primary short for 20 s should cause a handover, and the write then starts again on the successor.
- One batch that is refused for room drops the whole feed (`LogTail.wantsRoom`). This was not shown apart from the dry run's find.
- A stream of dry runs marks ids as changed in a real write's draft. Whether that gets the write refused was not tried.
- Remembered filters across the other changes of type, such as keyword to integer, and through a restore or a follower after the floor has risen.
- Keys older than ten minutes, followers, forced recoveries with zones, and codebooks under TLS. In `keys.py` no request for a codebook was answered within its 3 s.

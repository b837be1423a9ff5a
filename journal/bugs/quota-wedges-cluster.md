# A quota stopped all writes for good

**Found by** the model tester of the core.

**How it showed.** Each node had a quota of 28 MB, and a client put the same 50 listings again and again. After 127 batches nothing committed, not even a delete, though the catalogue had 200 kB.

**Cause.** Free space does not show a quota, so a node keeps no headroom for it until a write fails. Then nothing is free, and the garbage lies in the log file that is being written.
That file goes only after a merge has moved its small parts out, which needs room. On standbys the record that failed also stood before every later one.

## Fix

| what first meets the quota | what happens now |
| --- | --- |
| Any write | The ballast lends 3 of its 4 MiB, for as long as the quota is known. A node reports its capacity as if it had a whole ballast, since the primary takes its own off that figure. |
| A record | Its torn part is made a hole again. |
| A record that both standbys lack | They take uncommitted records only while 2 MiB stay free. If that stops commits, the primary asks the one with the longer log to take over, which drops the rest. |
| The copy of a merge's output, or of a file that was indexed ahead | The standby begins no copy that cannot fit. The primary gives up files that fit no standby for 10 s. Before, they waited for ever and kept their inputs. |
| The ballast, after a restart | That failure teaches the quota too. |

The takeover is the usual one. The claimant finds that the old primary's log does not arrive, and goes by the two standbys' evidence. Only the choice of when to ask for it changed.

A write that is refused unseen, because of a learnt quota, now starts the probe for a raise. Only a short node used to probe, so a large batch stayed refused after a raise.

**Passed over.** Holding the headroom as a real file would learn the quota before it binds. But it writes up to 6 GiB of zeros on every node, with or without a quota, and still does not bound the records that are under way.

## What failed on the way

The first version held on the tester's script, and failed 9 of 81 simulated cases.

- Most were restarts of all nodes before the takeover. See below.
- The frame of a torn record was left, so the next start counted the hole as taken, and learnt too large a quota.
- A copy that failed was begun again at once. Its dead namesakes were not counted, so each failure learnt a smaller quota, and checkpoints failed in between.
- The probe's timer began at 0. That did no harm until a quota could be learnt at the first measurement, on a clock that was negative.
- A former primary keeps its dropped records in a log file. Made primary again, it took that file for one that its standbys must hold, and refused puts and merges while they had room.
  Crediting it with the difference was rejected on paper: records that are under way would be credited too. It now hands over, as one whose own disk is short does, if both standbys say for 20 s that they have room.

## Tests

`QuotaTest` has the primary, the standbys or all meet quotas of three sizes, with batches of four sizes, with and without a restart. The simulated disk got a quota for it.
Of its nine cases with a small catalogue, seven failed before the fix. A run of the whole class on the old code ran out of heap.
The tester's script holds on ext4 with its preloaded library, with about 107 refusals among 250 batches. On btrfs with real qgroups, puts stood still for its 30 s of patience with no room reported, and went on after its deletes. Why was not found; btrfs may give freed room back late.

## Cost and what is left

`Opinion` has one more member, which earlier releases ignore and do not send. The first meeting can stop writes for some 20 s. Under a quota the ballast is 1 MiB and twice the checkpoint.

- A restart before the takeover stopped the cluster. That was [mended later](restart-before-quota-takeover.md).
- A part that is larger than the room which the first meeting leaves is rewritten only once enough has been deleted.
- A standby that cannot take a committed record falls behind, as the smaller of two does on any disk.
- A primary that refuses a batch for its standbys' quota does not make them probe, unless they are short.

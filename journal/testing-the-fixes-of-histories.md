# Moves between clusters in 0.7.0

The tester was a model. It read ten fixes, and ran the release's own programs for half an hour on four cores. Each cluster had one coordinator, and two or three nodes in a group.

## Finds

| name | kind | what happens | repeats |
| --- | --- | --- | --- |
| `relay-beats-healthy-heir` | loss | After a change of layout, a force at the old cluster is accepted if the heir is between primaries at that instant. It needs no `--give-up`, and deposes the heir, which is healthy again. | 2 of 2 |
| `upgrade-strands-follower` | outage | A source's formats rise while its follower runs 0.6.0, and the follower then refuses all reads. The manual gives no order. | 2 of 2 |
| `best-effort-nodes-fails-on-empty` | outage | `--nodes` with every running node fails if one of them is empty. | 2 of 2 |

Each control held.

## What held

- Five chains under load (`chain.py`) had 8,662 batches, and 228 exports equalled the model. One had TLS, one began on 0.6.0, and two went from one partition to four and back.
  They made 20 planned promotions, 4 forced ones and 5 restores, with backups and `--keep 2` between. Each default restore had every write. No deposed cluster took one. The load rested for each force and restore.
- Two segments of one name from 0.6.0 opened twice, with the old source still following. Only the logged ids were wrong, in both clusters, and a promotion back worked.
- Two followers were forced at once, and one was deposed.
- A deposed source and an old source each became a new cluster. Their tokens were right, and neither they nor the heir were deposed later.
- A first source gave up a segment. Its follower agreed with it and was promoted, and the backup with the lost listings was kept.

## The changed tests

They were read, and not run.

- `best_effort_misses_running_log.py` is as strict: it still wants 23 listings, and another refusal leaves no backup, so it cannot pass.
- `second_follower_forks.py` has the same verdict. The second follower now knows the heir before the force, so only the simulator's scenarios test the chain through the source.
- `NAMES_WITHOUT_EPOCH` and `TIMELINES_SHARE_NAMES` still put the same mistakes back. But both now fail at the product's own guard, so nothing shows that the scenarios' own assertions would fire.
  For the second it no longer can, at least for names that 0.6.0 gave, since a manifest renames such a namesake. A second edit in each that turns the guard off would show it.
- `FollowerRecoveryTest` only moved code, and `SecondFollowerTest`'s four older scenarios keep their assertions. `requests.pml` and `Ledger` are stricter.
- `MovedRegionTest` lost its assertion that a healthy follower is not asked, as the design requires. Its `asks` is now filled by any question, and nothing there bounds the wait for the first write.
- `SALVAGE_OF_A_SHARED_HISTORY` now turns two guards off together, so it no longer shows that `Salvage`'s own is needed. That one is the only guard for an identity of 0.6.0.

## Leads

- **An owner that did not vouch.** The chain was 1 partition, 4 (planned), 1 (forced), 2 (planned), under load. For 30 s the last gave `keys_kept_ms: 0`, though its only other cluster answered. It was seen once, and the cause is unknown.
  Run `PLAN="follow:4 planned retire follow:1 forced follow:2 planned" chain.py 1 400 1`. A force and then a split vouched in two idle runs. It also vouched in one run under load, though that step's checks and backup took 13 s.
- An earlier chain did not vouch either, but the harness had stopped the deposed cluster before it could answer.
- By reading, `--nodes` compares logs without checking that the nodes are of one cluster.
- Not run: two segments of one name with partitions, where the names did not collide; a backup with both, which 0.6.0 failed to give; the feed across moves; a new cluster under load or at an empty node; a copying node's id; and cuts between clusters.

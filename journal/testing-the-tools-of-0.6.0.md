# The operator's tools in 0.6.0 (edd1c13b)

A model tested these for about 45 minutes. It ran the unchanged programs as separate processes, on three cores of a busy machine.
Clusters had one or two partitions, two or three nodes in a group, and at most 60,000 listings. Causes were read, and not proved by a fix.

## Finds

| bug | kind | what happens | repeats | script |
| --- | --- | --- | --- | --- |
| `copying-node-names-other-id` | outage | In a follower or a promoted cluster, a node that is copying gives a false `cluster_id`. A client that meets it first then fails, though every node serves. It takes no fault. | 3 of 3 | `copying_node_names_other_id.py` |
| `new-cluster-at-empty-node` | wrong | `recover --new-cluster` is sent to the empty node of a promoted cluster. Kept writes' tokens get `write_lost`, and backups are refused. After a forced return, the new cluster keeps the old id. | 2 of 2, for each | `new_cluster_at_empty_node.py` |
| `reindex-rewrites-values` | loss | A re-index to `vector` rewrites points, lists and some keywords for good. It takes an operator's mistake. | 4 of 4 | `reindex_rewrites_values.py` |
| `follower-never-catches-up` | outage | With disks 60% full, a follower does not come back from a long cut, even once the source's index has 3 MiB. `status` names no shortage. | 3 of 3, in three forms | `follower_never_catches_up.py` |
| `heir-forgets-promotion` | outage | After a forced recovery from a standby that missed the promotion, the two clusters follow each other. Only the journal admits it. | 2 of 2 | `heir_forgets_promotion.py` |
| `reindex-drops-filter` | wrong | A keyword becomes text, and its remembered filters no longer keep late puts out. | 3 of 3 | `reindex_drops_filter.py` |
| `old-source-never-copies` | outage | A partitioned old source whose disks go back to before the promotion never ends its copy. | 2 of 2 | `old_source_never_copies.py` |

Every control held. The first two have one cause: a node with no state takes the coordinators' id for the history's.

## What held

- `twin_with_losses.py` compares a chain of clusters with a plain one, in exports with versions, searches, tokens, repeated keys and the feed. It also makes writes that are then lost. Their tokens and positions must get 410, and `--keep 1` must spare their backups.
  Three chains made 22 such comparisons after a step, and none differed. They had splits, a join, planned promotions, a forced one and a best-effort restore. Sources and followers went back to old disks, with one and with two partitions.
  One chain ran to its end. One met `old-source-never-copies`. The third stopped in its last step, since the script did not wait for the nodes to start. A fourth was given up early for an error in the script.
- With one node of 0.6.0 and two of 0.5.0, the coordinators and a disk were lost. Best-effort backups and `recover --new-cluster` worked. All nodes then went back to 0.5.0 and forward again, with equal exports, tokens and keys. Those backups were not restored.
- A follower that had lost its source gave up a damaged segment as a new cluster. It lost just that segment's listings, and an earlier token got `write_lost`.
- A follower with a full disk stopped serving. It could be promoted by force, and had the 12,500 listings of the seq that it named.
- A restore that lacked one of its two partitions served nothing. `recover --new-cluster` named the loss before it went on.
- A re-index to `vector` ended the feed's positions with 410, and one away from it kept them.

## Leads with no time

- By reading, a deposed cluster that is made a new cluster can take over the winner's directory of backups. The winner's `take` would then fail, and `restore` would choose the old region's state.
- By reading, a source keeps an image's files for as long as a stuck follower asks, whatever `--max-pin-age` says.
- By reading, a copying node of an old source that was forced back takes writes that name the history which was given up.
- A follower with a segment damaged on every node, when forced, says only that its primary "has not been at work for long enough". This was seen twice.
- A patch of an attribute is held, and a re-index makes that field a keyword. The late put then stores the patch as a member called `s2.a`. This was seen once.
- Not run: faults of an object store, splits of over two partitions, a power cut as the formats rise, a partitioned new cluster in mid-upgrade, and a salvage of a partitioned follower.

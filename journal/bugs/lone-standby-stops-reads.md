# lone-standby-stops-reads

**Found by** two models, working as testers. The manual said that reads go on with one node of each group. A partition's builder and one of its two standbys were killed, and every read got `lagging`.

**Cause.** The standby that is left cannot take over, so nobody vouches for its group. The sentence holds only if the node that is left leads, or can.

## No safe design keeps the sentence

The manual also promises that a paused or cut-off standby delays no write. So take a run in which that standby misses a write, the other two acknowledge it, and then both die.
No running node has the write. A `fresh` read must show it, and after `--max-lag` so must every read. Any answer is wrong, so only a refusal is safe.

| option, all only reasoned | verdict |
| --- | --- |
| Commit on every node of the group | One paused node stops writes until it is dropped, and a node that was dropped may again be the one that is left. |
| The primary's group keeps each write until all nodes of its partition have it | That is unbounded, and a lone standby of the primary's group has the same gap. It cannot even tell whether it has missed a round. |
| Serve for as long as the standby has the seq that the primary vouches for | This would answer in the testers' scripts, where nothing is written. But only a builder publishes rounds, so the first write to any other partition would end it. And it takes away the group's vouch, which [keeps a diverged node from serving](diverged-node-serves.md). Not built. |

So the sentence changed, and the cluster did not. Bring a second node back, or run `recover`.

# An old region that came back at new addresses was never deposed

**Found by** the author of [the forced promotion](../forced-promotion.md), and shown on real processes by a model [checking it](../checking-the-followers.md).

**How it showed.** A source was lost, and its follower was promoted by force. The source came back with other ports for all its nodes. Both clusters then took writes for good.

**Cause.** Only the winner called, and only at the addresses that it had known. The source [kept no record of its followers](../the-followers-link.md), so it had nobody to ask.
The same held at the old addresses once an operator had said `--source-is-gone`, which ends the calling.

**Fix.** A follower's primary tells the source's nodes where it is, every second. Each node of the group that orders writes keeps that in a file of its own (`FollowersFile`).
It asks a follower that has been silent for 3 s, every second and from its own start on (`FollowerWatch`). The new owner's primary answers with the same `Depose` as ever.

- No rule of deposing has changed, so neither has the Spin model, whose link has no addresses. The question only supplies one. Rank still decides, and the word still comes from an owner's committed lineage, over the peer port's mutual TLS.
- Nothing waits for an answer or for the file. A follower that is thrown away costs each node a few failed connections a second, and the file keeps the last eight.
- Every node asks, and not just the primary, so a region that restarts can hear before its takeover has ended.
- An heir also asks the source in its record. The link may fail in a planned promotion, before the old owner has spoken as a follower.
- A deposed cluster goes on asking, since the winner needs its answer to drop the rival and can reach it in no other way.

| where to keep the addresses, weighed on paper | why not |
| --- | --- |
| In the coordinators' record | A follower's news would race the roster's compare-and-set, and so could delay a change of standbys. A region that moves may also get a new ensemble. |
| In the log | Followers copy the log, so each would have to skip or translate the record, in every layout. A node could not ask before it had replayed that far. |
| Nowhere: take a client's token of the new history as the evidence | Tokens are not signed, so any client could depose a cluster for good. |

**A wrong first version deposed an innocent cluster.** The winner answered anyone of another history. A deposed region that was then made a new cluster, to export what only it had, still had the winner in memory as its source. It asked, and was deposed again.
An existing scenario of `DisasterTest` caught that. Now the file and the remembered source each name the cluster that they belong to, and the winner answers only the history that it left, or a rival.

**Test.** `MovedRegionTest` has seven scenarios, with one partition and with two, and six weakenings. The known issue's script passes.

**What remains.**

- If both clusters change all their addresses while they are apart, neither finds the other.
- A region whose nodes all lack the file cannot ask: one that was lost within a second of its follower's start, or whose every disk is damaged just there.
- The window stays. A region that can reach neither way takes writes until it can.

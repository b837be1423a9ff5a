# A failover moved the commit set to a far region

Found by a model that tested groups, with three near nodes and three that were 70 ms away.

**How it showed.** The primary was killed, and its far standby took over. To that node the old region was the far one, so it chose its standbys beside itself, for good.
When the link between the regions later failed, no node served.

**Cause.** A successor was chosen by its log and its name alone. And "far" meant far from whichever node was primary, so nothing remembered where the group belonged.

**The fix.** None of it touches who may claim, or on what evidence.
- In a takeover a near member goes first, and adopts a far one's longer log. Nodes that have restarted know of no far zone, so of equal logs the one in the last primary's zone goes first.
- A stop, a handover that names nobody, and a primary that is sick or badly linked all prefer a near standby.
- A far node that leads all the same only stands in. It keeps the list of far zones, so it takes near nodes as standbys, and after 10 s hands over once two are fit.
- A forced recovery, or a handover that names the far node, moves the group on purpose. The node that took that request then asks the new leader to hand over to itself, which clears the list.

**Tests.** `ZonesTest.aFarStandbyLeavesTheTakeoverToANearOneThoughItsLogIsLonger` and `aFarNodeThatHadToTakeOverHandsTheRoleBack` fail without it.
The new ones beside them, for stops, power cuts, partitions and a named successor, passed before too.

**What failed.** At first the role never came back when the near nodes were lost one by one. Distance is measured against the nearest zone, so the last near node found the far zone near.
Far zones no longer count as the nearest.

**Costs and limits.** A takeover may fetch the log's tail across the distance, and the way home is one more handover.
Until the formats have risen a takeover ranks as 0.4.0 does, since two nodes that disagree wait 4 to 8 s for each other.
The list is kept only in memory. A far node keeps the role if it takes over in the 15 s before the distance is found, or if all nodes restart while it stands in.
If the message after a named handover is lost, the role goes home and the operator must ask again.

# A best-effort backup missed a running node's log

**Found by** a model that tested the operator's tools.

**How it shows.** A node stops, another joins the group and takes writes, and then all stop. The coordinators stay down, and only those two start. A backup through the first has 3 of 23 listings.

**Cause.** Neither node has heard of the other as a member, and only the coordinators and the absent nodes know both.

**Tried.** Polling also the members that the answers' rosters name. Its scenario passed without it, since a node already learns a later roster from any member that runs. It was dropped.

**Why it stayed in 0.6.0.** The asked node sees the same as if no later member existed. It could only refuse whenever the coordinators and a member are both down, and that is when this backup is needed. Taking one through each running node finds the best.

**Fix.** That argument holds for the node, but not for the command. The node now says where each group's best log ends, and which nodes were silent while the coordinators were too.
If any was, `take` refuses and asks for `--nodes`. It then asks each of those, and goes through one that finds the best log of every group. If none does, it says so.

| option | verdict |
| --- | --- |
| Give the node the others' addresses, so that it joins their logs | It would mend the case in which no one node finds all. But an `export` key could then make a node connect anywhere. |
| Compare the images' names in the command | A forced recovery that failed raises a log's epoch and adds nothing. The node already allows for that, so it gives its own verdict. |
| Each node keeps the list of all nodes on its disk | The newcomer could then find the old one, but it is a third copy of that list. |

**A fault of the fix.** A model that tested it named an empty node too, as the command's advice says, and the command failed there (`best-effort-nodes-fails-on-empty`). It now passes over a node with no state, and says so.

**Test.** `known-issues/run best-effort-misses-running-log`, which fails on 0.6.0, and `LogSurveyTest`.

**Cost.** A best-effort backup is begun twice, and each beginning writes a checkpoint. With the coordinators and a node down it needs one more option.

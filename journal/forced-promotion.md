# Promoting a follower by force, and deposing the old region

**The problem.** After the loss of a region, `recover --new-cluster` on the follower gave a whole state, but nothing told the old region. If that came back it took writes for ever, and `settle` vouched for tries that had gone there.
[The design](followers.md) has rules 19 to 21, 29 and 30 for this. The options below were weighed on paper, and the simulator then checked those that were built.

## What was built

A forced promotion is one more turn of the `Lineage`: a new history id, an offset that leaps, and a `Succession`. That holds the count of forced promotions, the parent history with its last shared seq, and the *rivals*, which are the clusters that may still take writes.
It needs no poll, since a follower is whole at the end of each of its rounds. The new owner tells its rivals four times a second. A rival's primary logs `DEPOSED`, writes that to its coordinators, and answers. A last turn drops the rival, and the loss of keys is dated then.

| question | chosen | the other way |
| --- | --- | --- |
| Where are the rivals' addresses? | In the log | The record has one `Source`, which the next planned promotion overwrites. A follower of the new owner would not know of the rival either. |
| Is the forced `TAKE` recorded at the coordinators, as rule 19 says? | No | A forced recovery that loses it leaves a follower of the old history. Forcing that again draws another id, so no token is issued twice. The record would add nothing. |
| Who counts the 5 s of trying without a loss? | The follower's primary, over an unbroken run of commands | If the asked node counted, one message that a pause or a link had held up would force a promotion long after its operator had given up. |
| May it force while the source still answers? | Yes | A region that has lost one partition for good has a primary that answers, and can never drain. |
| When does an old node stop? | At the first word, from memory | If it waited for the log, a region that comes back would take writes from its takeover until the next word. |
| What keeps the two histories apart on the link? | Every message names its sender's history, and only the deposing crosses | A list of rivals forgets them. An old owner that had released would then have copied the new history over what only it had. |
| How does the operator get at a deposed cluster's data? | `recover --new-cluster`, which exists | Reads of a deposed cluster would need a term of their own, on every route. |

## What the design had missed

- **A replica that lacks the `TAKE` called a new token foreign.** While the source's last vouch is within the lag limit such a node still serves, and `invalid_request` is final. A follower's node now waits for a foreign token whose epoch has leapt.
- **Asks between partitions name the history.** A cursor or an export from before the promotion would have been refused by every partition. They now take the parent's id up to the shared seq.
- **An old owner may not know where its heir is.** It learns that as it records its release, so one that lost the link just before could not be forced. It now is, with a rival that has no address. If the other was forced too and ranks lower, its own `Depose` says where it is.
- **A new follower took its source's cluster id for the history's.** After a promotion the two differ, so until its first copy ended it gave the wrong `cluster_id`.

## The proof

`DisasterTest` has a scenario for each rule, with one partition and with two, and `weakenings.txt` has 14 entries for them.
A quarter of the seeds of `tessera-sim followers` end in a `Disaster`: a region is cut off or loses power under storms and planned promotions, operators force either side or both, and it comes back.
The checker knows one history, so those seeds have a `Ledger` of their own. Each batch must be whole or absent, present just if its token is honoured, and never both applied and settled as never applied.

**Not shown.** A third cluster, but for [four scenarios](bugs/second-follower-forks.md), and a forced promotion of a follower whose source had itself been forced. An old region that returns with none of its known addresses was never told, [until it asked](bugs/moved-region-is-never-deposed.md).

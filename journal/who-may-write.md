# Who may write: one fact in each node's identity, and leases between clusters

**The problem.** Whether a cluster may take writes lay in four places: the log's `Lineage`, the coordinators' `Source`, the file of followers, and a node's memory of a `Depose`. Ordinary repairs lose the first two, and a restart the last.
A model that read 0.6.0 reproduced four bugs of that on real processes: [a salvage that forks](bugs/old-source-salvage-forks.md), [a force that beats a healthy heir](bugs/forced-follower-beats-healthy-heir.md), [two owners that never meet](bugs/two-followers-never-meet.md) and [a region that vouches](bugs/old-region-vouches.md).
Options without numbers were weighed on paper.

## What was built

1. **`Ownership`** says that another cluster has taken the writes from some timeline on. That can never become false, so each node keeps the greatest that it has heard of, synced, twice, in `identity`. One function, `Ownership.displaces`, compares it with the log's lineage.
   The same stamp without an owner says only that the history is shared, which is what a salvage must know. It is copied from the log and the record as soon as either shows it, so clusters that 0.6.0 has moved get it at their first start.
2. **Every cluster of a history knows the others** (`ClusterWatch`). Each node that can be a primary asks each of them once a second. The answer lists whom the other knows, and a primary swaps its list with its own nodes. A list only grows, by revisions, so no order of messages matters.
3. **The answer is a lease.** A force takes 5 s of urging at one primary. So that primary can promise 4 s, less what has been urged and less the age of its own confirmation. `settle` says `never_applied` only under a lease from every known cluster of the history.
4. **A node that starts or wakes** takes no write until all have answered, or for 3 s.

No format changed. 0.6.0 ignores the stamp and the end of the file of followers. The new answer goes only to a question that has an id, which 0.6.0's lacks, and the swap within a cluster waits for the formats to rise.

## Choices

| question | chosen | the other ways |
| --- | --- | --- |
| What does the identity hold? | Only *other* owners | The first sketch held the cluster's own claims too. But a forced recovery can lose a forced `TAKE`, and a node that then returned with that claim would have outranked its own cluster's next one, and masked every later fact. |
| Is an owner passed on by hearsay? | No. A cluster speaks for itself, and for the heir in its record. | The returning node above could have deposed a healthy source through a third cluster. |
| When is a release a fact? | Once it is recorded | A committed one can still be lost, and its source then rightly goes on. |
| How does `settle` know? | A lease | Asking at each settle makes every one wait for a dead follower. Counting a follower's own messages as signs of life fails, since one may have lain in the link. |
| A force with a known heir that is silent | Refused too, until it is named | Silence is what a cut looks like, and the operator should know whose writes go. |
| The source's other followers, after a force | Rivals in the log, and deposed | Left alone they could still be forced, so the winner would need their leases for ever. A deposed one keeps its data, and can become a new cluster. |
| Forgetting a follower | `remove --cluster`, on any node | An option of `promote` was smaller, but sent to the wrong cluster it would have promoted that. A timeout would vouch wrongly after a long cut. |
| One state machine for all of promotion | Not done | The planned and forced turns are model-checked as they are, and none of the four bugs lay in them. |

**A wrong first version** held writes for up to a second when a follower appeared within 3 s of its source's start. `FollowerLinkTest` saw the bounces. The wait now ends for good once nobody is silent.

**A tester saw an owner that did not vouch,** once, though the only other cluster in its `status` answered. The cause is not known. But a rival that was stopped before it could answer would do that, and `status` did not list rivals. It now does, and `remove --cluster` drops one.

## The proof

`SilentFollowerTest` is new, and `SecondFollowerTest` and `FollowerRecoveryTest` have eight more scenarios. Thirteen new weakenings fail them. The seeds' `Ledger` now also fails if any cluster settles as never applied a batch that any other has acknowledged.
`requests.pml` has the lease and two weakenings of it, in 287,871 states. It no longer excuses the old region for a try that was applied before the settle.

## What it costs, and what is left

- A follower or an old source that is stopped for good must be removed, or `settle` never says `never_applied`. `status` says so, with the command. That includes those which 0.6.0 had noted.
- After a restart of the whole cluster, with a follower down, the first write waits for up to 3 s from the primary's start.
- Each node of the primary's group sends one question a second to each other cluster. A write pays one comparison and a look at the clock.
- A region that reaches nobody still takes writes. It cannot tell a dead follower from a promoted one, and must not stop for a dead one.
- A try that names no cluster can start in the new history after the old one has settled its key.
- The lease assumes that two clocks differ by less than a fifth in their rates.
- A source that dies within a moment of first hearing a follower may not have saved its address.

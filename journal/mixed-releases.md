# One release answers the whole of a request

**The problem.** 0.6.0 changes scores, typos and phrases. With partitions a search is gathered from several nodes, so during an upgrade one page could be half of each
release, and right by neither. 0.5.0 solved that by keeping 0.4.0's matching beside its own, in 18 files. That copy would have to be made anew for every release, and a new executor cannot keep one.

## Reads

| option | verdict |
| --- | --- |
| Keep the previous release's matching | What 0.5.0 did. Each change of matching is written twice, and the oracle's too. |
| Upgraded nodes refuse reads until a row is whole | Safe, but they are never ready, so `status --wait` stops the upgrade at its first node. |
| Redirect to an old node | A browser behind a balancer cannot follow it, and clients drop the key. |
| Send the whole request over the port between nodes | 0.5.0 takes only asks there. |
| Pass it over HTTP, with the client's key | Taken: `PreviousRelease` and `PassedRead`. 0.5.0 applies the key's limits itself. |

**No node answers another release's ask.** 0.5.0 cannot be changed, so the new ask must be one that it refuses. Knowing a peer's release is not enough, since a node may go back
between two asks. The ask's 32-bit partition became a 16-bit wire format and a 16-bit partition. 0.5.0 then sees a partition that it does not hold, and refuses retryably. Its own asks have 0 there, and are refused in turn.

**Watches cross one way.** A new gatherer must watch old nodes: they give it the common seq, so it is ready, and they are where its reads go. So a watch keeps the old form, with the wire format as a body that 0.5.0 ignores.
An old gatherer's watch is refused. It then takes new nodes for down, asks only old ones, and leaves the rotation once a partition has none and a write has passed it. Answering those watches would keep it ready while it refused every read.

**The cost** falls on the last old row. Once one of its nodes is upgraded, the rest can answer nothing, and they count as not serving, so `can_fail_over` may be false. Nothing in this release can mend that. The manual says to stop that row together.

**A node's snapshots never go back,** and two old nodes may be at different seqs. Passing the read with `at` would pin it exactly, but `at` cannot go with `newest`. So the read is sent with the token of this node's newest snapshot, and the answer is held until this node has reached the answer's token.

**A wrong guess** was that every read takes its members in a body, so that one form would do. 0.5.0 refuses a `GET` with a body, as this release does. The first run on real processes showed it. Searches are posted, and gets keep their parameters.

## Cursors

A cursor now names its release. 0.5.0 calls an unknown version damaged, but it says "start again from the first page" for version 1, which 0.3.0 wrote. So the second byte is 1 for good, and the third is the wire format. 0.5.0's message says "earlier" where "later" is true.

Cursors without words could often pass. They are refused too, since a new executor may give places another meaning. So an export whose node is upgraded under it starts again, unless it reaches a node of the same release.

## Writes

A batch that selects by words, in a filter or an `if`, gets `unavailable` until log format 6. It is not remembered under its key. A new primary refuses it before any builder sees it, and a new builder refuses it in its vote, which an old primary passes on as retryable.
A primary usually leaves small conditions to its builders, so until the rise it reads them too. If only nodes of 0.5.0 judge the batch, they apply it as they always did.

## How it is tested

The oracle has only this release's matching, so the checker no longer compares a search with words that 0.5.0 may have answered. `FixedSearches` takes its place: 67 searches in a scope that no write touches. Each answer during the upgrade must equal that of the whole old cluster or of the whole new one, and the two must differ somewhere.
That last check failed at first, since no search told the releases apart. Two now do. `RollingUpgradeIT` and `PartitionedUpgradeIT` use it beside the real 0.5.0, row by row and partition by partition.

In the simulator a partition that answers another release's gatherer is a violation, and a tenth of the seeds with partitions now roll out. HTTP is not simulated, so `PassedReadsTest` covers the passing itself.

**Runs that failed.** Two runs shared eight cores with other clusters, at a load of 200 on 32. In one a write found no primary for 60 s, and in the other a cluster was not healthy in 90 s, at the same moment.
Nodes of 0.5.0 were deposing each other there before any was upgraded, so starvation is the likely cause. Both passed on a less busy machine, unchanged.

**Not done.** An old node that can no longer answer stays ready until the next write, since its common seq is still fresh. A read with a member that 0.5.0 lacks gets its `invalid_request` while it is passed on, and that is not retryable. No such member exists yet. The cost of a passed read was not measured.

# When nodes may write a lost record again

## The problem

Four bugs let a second history begin under the first one's id once the coordinators' record was gone or old: [`rolled-back-record`](bugs/rolled-back-record.md),
[`unnamed-group-is-passed`](bugs/unnamed-group-is-passed.md), [`old-init-begins-empty-history`](bugs/old-init-begins-empty-history.md) and
[`old-node-rewrites-lost-record`](bugs/old-node-rewrites-lost-record.md). Each trusted what the answering nodes knew, and those can all be stale.

## The rule

There is now one state for all of them, `Roster.LOST`. A record older than what its reader knows is replaced by it, and so is one that an `init` before 0.3.0 made. Nobody claims under it, not even by force.
It ends in one of three ways:

1. The primary vouches after the loss was seen.
2. Every member of the newest known group answers with its disk at its address, and knows of no later claim. Since [the lease](primary-lease.md), every takeover fences a member, so one of them would know.
3. The operator founds a new cluster.

The second is new: a group that restarts whole no longer needs an operator. It holds only once the formats have risen, as a recovery by 0.3.0 fenced nobody.

## What was tried, and wrong guesses

- **"The primary holds its lease" is not enough for the first**, though the plan said so. An ordinary takeover does not wait for the lease. `LostRecordTest.anOldPrimaryThatRunsOnAndEmptyNodesReuseNoEpochOfItsSuccessor`
  has a deposed primary with most of its term left. A vouch also needs a standby's answer, so the poll starts 1 s after the read, and asks for a lag below that.
- **The second rule alone** would be simpler, and covers a whole working group. It would strand a working primary that lost a standby together with the coordinators, and any cluster in mid-upgrade.
- **The primary and one standby** were the old evidence. A forced recovery through the other standby leaves no trace on those two.
- **Naming every node in the log** (`GroupLog`, `Alibis`) was the earlier answer. No log can name a node that joined after it ended. Both are deleted.
- **Starting at a random epoch** after an old `init` kept two histories from mixing, but still served an empty catalogue. It is deleted too.
- **A record that had gone back past a forced recovery** was taken for another cluster's, and left in place for the old group to use. A node that has joined these coordinators, or that the record lists, now marks it lost.
  Other nodes still stay out, since the directory of a restore by 0.3.0 has the cluster's id and must depose nobody.

## Limits

- If the record and every answering node go back to one moment, nothing shows a later one. A member that comes back with an older image of its disk has likewise forgotten its fence.
- A standby can no longer repair the record without its primary, so a rollback together with the primary's loss needs a new cluster.
- If the record is lost during a takeover, nobody can tell how that ended, and a new cluster is needed too.
- A group that dies between listing a new standby and logging that does not know the standby. A recovery through that one, and then a lost record, could let the old group go on. This is reasoned, and was not seen.

The last of these [was seen later, and is fixed](bugs/unlogged-standby-second-history.md).

## The model

`experiments/lost-record.pml` checks that some member of a group knows whenever a later group has been listed. Spin finds no error in 38,944 states.
It finds one without the noted proposal, one if a copy passes for a member, and one with a single old disk, which is the first limit above.

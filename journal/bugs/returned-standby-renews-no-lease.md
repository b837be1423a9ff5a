# returned-standby-renews-no-lease

**Found by** a model, working as a tester. While the coordinators were down, a standby was restarted, or fell behind and copied the index. 30 s later everything stopped, though all nodes were in touch.

**Cause.** Only the listed incarnation of each standby renewed [the lease](../primary-lease.md), and only the coordinators can list another.

## The fix

A later run *stands in* for the listed one. It counts for the lease, and for no commit or vouch.

1. A later incarnation of the same process stands in at any time. A process keeps the upper half of its incarnation, and never forgets a promise.
2. A new process stands in if it holds *every* [lock](copy-at-same-address.md) of the listed run, and first answers while the lease is held. None does while a node of 0.4.0 may run a recovery.
3. A commit set must still answer with its listed runs.

A forced recovery does more in return.

4. A fenced process counts only if it answers again 33 s later.
5. Members that count only by `--give-up old-machine-of-NAME` must meet every commit set: the primary, two standbys, or the only one.
   One of several standbys is refused, unless the operator also gives up the primary's machine, having seen that it is off.

## Why the old primary has stopped

The claim has changed the record, so only standbys can renew. Say the fenced processes answered at *t* and again after *t* + 33 s.

- **One of them holds a lock of its listed run.** No other process held that lock in between, so neither the listed process nor a stand-in answered a question sent then. The lease ends by *t* + 30 s.
  A process that starts later finds it over, whatever its disk has forgotten.
- **All have moved.** They hold nothing on the old machines, where stand-ins may run. But the operator's word says that the listed processes have ended, and rule 3 needs one of them.

So this trusts that word no further than before: it must be true that the listed process has ended.

## What failed

| option | verdict |
| --- | --- |
| Any run with the listed disk renews, as the tester proposed | A fenced standby that returns on an old disk revives a primary that was passed. |
| `5fd68837`: rules 2 and 4 alone, with any one lock | A tester, a model, moved a standby and got two primaries and a lost write, in 2 runs of 2. Besides, a fenced run and a stand-in could each hold one of the two locks. |
| That, and the stand-in needs the listed disk id | Only reasoned. A volume that is moved by copying leaves that id behind. |

## What no design can do

In each row the primary sees the same in both runs, and in the second a recovery from one member has passed it.

| a harmless run | looks like |
| --- | --- |
| The standby is down for over 30 s, and restarts | It took part in a recovery, and then returned on an old disk. |
| It restarts under another kernel or hardware address | It is a copy, and the original holds the other lock, and was fenced. |

A reboot could be told apart, if locks named their kernel. That would help only a machine that is serving again within 30 s, and was not built. In these runs the cluster waits for the coordinators, and the manual says so.

## Two promises of 0.3.0 that cannot come back

**"Writes go on without the coordinators while one standby lives."** Take three runs.

1. The coordinators and one standby are down. By that promise the primary and the other standby write for good.
2. The primary and that other standby are destroyed. `recover` must go on from the standby that is left.
3. The pair is only cut off, and the operator runs `recover`.

The pair cannot tell run 3 from run 1, nor the rest from run 2. So both sides acknowledge writes under one cluster id, and one side's are lost. Testers did that to 0.3.0: [`cut-off-group-looks-stopped`](cut-off-group-looks-stopped.md).
The lease is the fix of that loss, and gives up run 1 after 30 s. Giving up run 2 would make it a `--new-cluster`, beside which the pair acknowledges writes without end. That loses more.

**"A cut-off group's writes are lost to `recover`" as a bug.** They exist only behind the cut, so a recovery cannot have them. The pair could only refuse them.
But in its first moments a cut looks like one dead standby, so every commit would have to wait for all standbys or for the coordinators. And it would not help: a write that the pair acknowledged just before the cut, with the coordinators' consent, is lost as well.
Only a commit on every standby avoids that, and then one paused standby stops writes. The lease cut the loss from the whole outage to its first 30 s, which `--accept-data-loss` gives up.

## Tests and cost

`LeaseStandInTest` has the two cases of the bug, which fail under the weakenings `NO_STAND_IN` and `NO_STAND_IN_AFTER_A_COPY`. `aMovedStandbyPassesNoPrimaryWhoseLeaseItsOldMachineRenews` is the case that broke the first fix.
Rules 2, 4 and 5 have weakenings. In the random runs, `ReturningStandby` brings a fenced standby back to its old primary at any moment of a recovery.

A recovery's wait ends at a poll, a few seconds later than it did. It starts again if the only member restarts, and fails if that stays away. A recovery from one moved standby needs a second name in `--give-up`.

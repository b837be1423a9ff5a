# A lease that the coordinators or the whole group renew

## The problem

A primary and one standby need nobody else to acknowledge writes. `recover` had to guess whether such a pair had stopped, and guessed from what their peer addresses did with a connection.
Testers, all of them models, broke that guess three times on real processes:

| bug | the wrong belief |
| --- | --- |
| [`cut-off-group-looks-stopped`](bugs/cut-off-group-looks-stopped.md) | A refused connection means an ended process. A firewall refuses too. |
| [`recover-passes-paused-primary`](bugs/recover-passes-paused-primary.md) | The kernel takes connections for a paused process. It does until the queue is full. |
| [`clock-step-stops-cluster`](bugs/clock-step-stops-cluster.md) | A primary that wakes can ask the coordinators whether it was passed. With them down it waited 8 s, learned nothing, and committed anyway. |

Each earlier fix refined the guess. None could succeed, because a cut and a death look alike.

## Options

| option | verdict |
| --- | --- |
| A better guess, or more names in `--give-up` | Leaves safety to the operator, who cannot see behind the cut either. |
| A lease from the coordinators alone | Safe, but their outage stops all reads and writes. This is why an earlier entry rejected leases. |
| A lease from the coordinators, or from all nodes | One dead replica among 1,000 would stop the cluster during that outage. |
| A lease from the coordinators, or from all listed standbys | Chosen. It stops only when both are missing. |

The first three were reasoned, not built. A model of the fourth had been checked over 2.2 million states, and failed under each of seven weakenings.

## The rules

1. A primary commits and vouches only within 30 s of *sending* a question that was answered by a quorum read of the record that names it, or by every standby that the record may list.
2. A forced claim changes the record, which ends the first kind of renewal. It fences one listed member, which ends the second. It lists its group 33 s later.
3. With no member to fence it is refused, and the operator founds a new cluster.

Nothing here counts standbys, so it holds for groups of any size. It adds no message: the audit of the record and the `Confirm` every 50 ms were there. A commit reads the clock once, as before.

## What building it changed

- **The wait is in `Probation`, not in `Claimant`.** The plan was to wait before adopting the log. But an unlisted primary already polls every node, and any answer in its epoch is a promise. So the
  standby's copy overlaps the wait, a damaged member that ignores `Fence` still counts, and an old primary that returns with a better log during the 33 s ends the recovery with nothing lost.
- **No wait if the old primary itself answers.** It has stepped down or restarted. That is the usual case when only a damaged file is given up.
- **"With its listed disk" was too weak.** A volume snapshot of a standby, started elsewhere, has that disk id while the original renews the lease. A member now counts only at its listed address too.
  The price is that a group whose addresses have all changed needs a new cluster. A copy that is given the same address, behind a cut, still passes.
- **A salvage changes the disk id** of the node that recovers, which may be the only member. It remembers the run that was listed.
- **`Fatigue` would have called the wait a stuck log** after 15 s, and invited a takeover. It is told that the wait is meant.
- **A listing whose answer arrives a term late** would have committed the opening record without a lease. It is treated as unanswered.
- **A primary of 0.3.0 holds no lease.** Until some answering log has the new formats, recovery needs the primary or all its standbys. Nodes report their log's formats, since the asked node may be empty.

## What it costs

`recover` takes 33 s more. With the coordinators and one standby both away for 30 s, writes stop, where they used to go on.
A pair behind a cut still acknowledges writes until it is stopped, and those are what `--accept-data-loss` gives up.

`Lapse` and the guesses of `Absentees` are gone.

## The proof

`LeaseTest` has a scenario for each of the model's weakenings, and `weakenings.txt` shows that each fails without its rule. `PassedPrimaryIsIdle` checks every run.
Random runs now force a recovery past a pair that is cut off and alive. Before, they had only ever passed machines without power, which is why no seed found these bugs.

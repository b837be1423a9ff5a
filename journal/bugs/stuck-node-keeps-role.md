# A primary or claimant that could not commit was never replaced

**Found by** the replication tester and the stress tester, both models, in four forms: a successor whose disk hung before it had a group, a primary whose large packets were lost, one whose disk hung
in a read, and one whose disk another program had filled. Each answered heartbeats, and the status showed no trouble.

**Cause.** A takeover needs silence. The one exception was a listed primary whose standby had synced further than it had.

**Fix.** `Fatigue` watches progress.

| the primary | what it does |
| --- | --- |
| has had a sync under way for 5 s | Asks a standby to take over. If a write waits and nothing is being synced, it starts a sync of one byte. |
| has uncommitted records of which no standby has taken a piece for 15 s | The same. |
| is short of disk, while both standbys have had room for 20 s | Hands over. |
| is in either of the first two states before it has a group | Stops vetoing other claims. |

It asks only a standby that says that it is fit, so it stays when all are equally badly off, and `trouble` says why. A deadline on the flush was rejected, because a slow valid batch would then
move from primary to primary.

Asking was not enough for the lost packets. The old primary answers the fence with the longest log, and cannot send it. When adopting stalls, the claimant forgets that answer and gathers
evidence without it. That is safe because any answers that are evidence hold every committed record. It is not done for a forced claim, nor when the evidence rests on restarted nodes.

**Tests.** Seven scenarios of `ProgressTest`. Six failed before; the other shows that a slow flush moves nothing. 1,000 random seeds pass.

**Cost.** A sync a second while a write has waited over a second. If the lost packets are the standbys' fault, the successor cannot commit either, and reads stop as well as writes.

**Left.** A disk whose reads hang while its syncs return is not noticed.

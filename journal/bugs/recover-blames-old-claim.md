# `recover` blamed a takeover that had long ended

**Found by** a model, while it made the simulator's check of refusals [strict](checks-were-eased.md). That check had forgiven one refusal which said that a takeover had begun.

**How it showed.** A node claimed an epoch and died before anyone heard of it. The other nodes stood aside with a lost segment. `recover` was refused with "the coordinators did not answer, or a takeover has begun", and worked the second time.
No random seed showed it, in 848 forced recoveries. A scenario did.

**Cause.** The command compares the record with the roster that it polled under. Nodes that stand aside do not read the record, so that roster was old.

**Fix.** The command reads the record before its roll call.

**Tests.** `SalvageTest.aClaimOfWhichNoRunningNodeHasHeardIsNoReasonToRefuse` failed before. The simulated operator accepts no refusal that blames a takeover, since it has checked that the epoch is as it was. A machine that is called silent must be off,
and must have been registered when the command came, or be [the primary or a standby while both are off](cut-off-group-looks-stopped.md).

**Cost.** One more read of the record for each `recover`.

## It also blamed coordinators that had just answered

**Found by** seed 7999 at commit 3df8d698. A node started during an outage of the coordinators, and then followed a primary, so it polled them only every 2 s. `recover` reached it 1.7 s after the outage and before its next poll.
The coordinators answered the command's own call, yet it was refused with "the coordinators did not answer". Nothing was changed or lost.

**Cause.** The command asked whether the node was in touch, and only the periodic poll could make it so.

**Fix.** A node that is out of touch first joins, if it has not, and reads the registry. The check stays, since a recovery must ask every registered node. Two other ways were not built. Letting the simulated operator try again would have excused a false refusal.
Polling faster would only have narrowed the gap, and changed every seed's run. `recover --new-cluster` already reads the record and the registry itself.

**Tests.** `ForcedRecoveryTest.aNodeThatHasNotYetJoinedRecoversAsSoonAsTheCoordinatorsAnswer` and `soDoesOneThatWasOutOfTouch` failed before. Since [the renaming](../renaming.md), seed 7999 takes another course and passes without the fix.
So the fix was also applied to 3df8d698, where the seed reaches the same request at the same moment, and passes.

**Cost.** None for a node that is in touch, and one or two calls for one that is not.

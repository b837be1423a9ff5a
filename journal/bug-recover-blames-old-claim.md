# `recover` blamed a takeover that had long ended

**Found by** a model, while it made the simulator's check of refusals [strict](bug-checks-were-eased.md). That check had forgiven one refusal which said that a takeover had begun.

**How it showed.** A node claimed an epoch and died before anyone heard of it. The other nodes stood aside with a lost segment. `recover` was refused with "the coordinators did not answer, or a takeover has begun", and worked the second time.
No random seed showed it, in 848 forced recoveries. A scenario did.

**Cause.** The command compares the record with the roster that it polled under. Nodes that stand aside do not read the record, so that roster was old.

**Fix.** The command reads the record before its roll call.

**Tests.** `SalvageTest.aClaimOfWhichNoRunningNodeHasHeardIsNoReasonToRefuse` failed before. The simulated operator accepts no refusal that blames a takeover, since it has checked that the epoch is as it was. A machine that is called silent must be off,
and must have been registered when the command came, or be [the primary or a standby while both are off](bug-cut-off-group-looks-stopped.md).

**Cost.** One more read of the record for each `recover`.

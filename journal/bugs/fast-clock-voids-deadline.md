# With a fast clock on the caller's machine, a command that had timed out was applied

**Found by** a model tester of [the fix for late requests](late-request-applied.md).

**How it showed.** The operator's clock was two minutes ahead. `set`, `schema add` and `handover` lay in a relay until each had timed out, the operator did otherwise, and then all three were applied.

**Cause.** `Tessera-Deadline` was reckoned from the caller's wall clock. The client heard of a node's clock only from a refusal, and only a node that is ahead refuses.

**Fix.** A deadline is judged only by the clock that it was reckoned from. Each node has a `NodeClock`, with a random name. It counts sleep and never goes back. Before its first change at an address the client reads
that clock from `/health/live`, and every answer to a change renews the reading. A reading is dated when it arrives, so delay can only make a deadline early. The client sends a deadline for each clock that it has met at
the address in the last minute. A node that is not named refuses and gives its own, and `Change` sends the request again.

**What was weighed and dropped.**

- *The tester's proposal, `now_ms` in `/v1/status`.* Through a balancer the time comes from one node and the change goes to another, whose clock may be behind. A node's clock may also be set back in between.
- *One clock for the cluster, the primary's.* Other nodes know only a lower bound of it, and refusing needs an upper one. `recover` has no primary.
- *Learning only from refusals.* A first batch of 32 MiB would cross a slow link twice. Behind a balancer it still may, once for each node.

**Tests.** `LinksTest.aChangeSaysByItsNodesClockWhenItsClientGivesUp` and `behindABalancerEachNodeGetsADeadlineByItsOwnClock` fail with the old client. `WaitingClientTest.aDeadlineCountsOnlyByTheClockThatItNames` has the node's side.
The tester's script holds.

**Cost.** One more round trip for a client's first change at an address, and after a minute without any. Through a balancer, and after a restart, one refused try for each node, which its metrics count as `unavailable`.
Throughput was not measured. A program that sends the plain `Tessera-Deadline` still depends on its own clock.

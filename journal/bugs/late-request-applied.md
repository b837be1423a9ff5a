# A request that had lain in a paused node or link undid newer ones

**Found by** the record tester and the clients tester, both models, independently.

**How it showed.** A keyed batch timed out on a paused node and was acknowledged by another. Eleven minutes later the node woke, read the batch from its socket and
passed it on. The key had gone, so a deleted listing returned and a stock dropped twice. Changes of the configuration have no key, and a pause of a second undid them.

**Cause.** Nothing bounded the age of a request. It can stand still in five places: on the way to the node, in the node's socket, inside the node, on the way to the
primary, and inside the primary. Every clock that timed it started when it was read, or skipped pauses on purpose (`Self.now`).

**Fix.** One rule: a change is started only while its client waits. `cluster.Caller` is that question.

- `http.WaitingClient` answers it, after one more poll of the sockets. The answer is no if the connection has ended, if the process has stood still for a second since the
  request *can* have arrived, or if the request's `Tessera-Deadline` has passed. The second sign is for HAProxy, which keeps its connection when the client closes its own,
  and for pipelined requests, behind which the end of the connection cannot be seen.
- `Timeliness` keeps the answer from going stale on its way. Each answer of the primary carries a reading of its clock. A node attaches the last reading that it had
  *before* it saw the client waiting. If that is over 250 ms old when the batch has been parsed, the primary keeps the batch and asks again, on the control channel. Only one
  clock is ever read. Nodes of earlier releases send no reading and are not asked, so no format had to rise.
- A handover ends only the epoch in which its caller was confirmed. `remove` and `recover` test the cluster's state when they act, so the first check is enough.

**What was weighed and dropped.**

- *The testers' proposal, a served time in each `Forward`, refused when older than the keys.* It protects keyed batches only, and an idle replica's served time is old.
- *Bouncing a stale batch.* A batch that takes longer than the window to cross a slow link would bounce for ever. Hence the question, which is small.
- *Widening the window on a timer, while a question is unanswered.* A "yes" that a link held for 3 s would then be believed. It widens only when an answer comes late, and then a new question is asked.
- *Extrapolating the primary's clock on the sender,* to save the round trip. A wall clock that steps forward on the sender would make an old request look new.
- *Accepting the kernel's whole queue in one round,* to know that it was empty. Netty opens them all before any can be turned away, and `FileLimitIT` ran out of files.
- *`Exchange.isAbandoned`.* It is a flag that the HTTP loop sets, and after a pause the cluster's loop may wake first.

**What cannot be fixed for plain HTTP.** If a proxy or link delivers a request late, and the end of its connection later still or never, the node sees exactly what it
would see of a new request. A batch waits 2 ms for that end, and an operator's request 100 ms, which covers a relay that wakes and a TCP connection that heals nearby. Only the
client can say more, and the Java client and the commands do, with the deadline. A client that gives up on an unkeyed write within 250 ms can also still be overtaken, as by any queue.

A tester of this fix found three misses: [a longer link](late-on-far-link.md), [writes by filter](queued-filter-write-runs-late.md), and HAProxy without `option abortonclose`.
That one adds no header and passes on no close, so a node cannot tell; with the option all six of the tester's cases held.

**Tests.** `LateRequestTest` (simulator) and `WaitingClientTest`. With the checks taken out, 7 of 9 and 5 of 5 fail; the other two show that a slow link is served and a steady writer is never asked.
Half of the simulated sellers' batches have a client that leaves. All three scripts hold, one with a real pause of 11.1 minutes.

**Cost.** 2 ms on every batch and 100 ms on every administrative request, by construction. A node that has sent nothing for 250 ms pays one more round trip to the primary. After a pause of a second,
writes that the node had, or gets in the next 0.2 s, are refused with `unavailable`. A client that closes its sending side after a write no longer has it applied. Throughput was not measured.

**Two bugs that it uncovered.** The extra messages moved the simulator's dice, and two scenarios failed. Both failed on the old code too under other seeds, though they claim to depend on none.

- `RolloutTest`, 10 of 40 seeds: a primary handed over while its own change of the group was on its way to the coordinators. The successor's claim lost, and writes waited 0.5 s for the next
  request. The primary lets a change land first, and starts none in the next second. 0 of 40 fail, and `HandoverTest` has the case.
- `LargeClusterTest`, 6 of 12 seeds: in a failover the primary's children heard from up to 56 nodes of 160. The third level probed its grandparents, against what `RelayTree`'s own comment said. It probes a
  parent's sibling in their place. 0 of 24 fail.

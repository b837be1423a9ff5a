# A pipelined write was applied after its client had left

**Found by** a clients tester, a model, as a miss of [the fix for late requests](late-request-applied.md).

**How it showed.** A seller pipelined a `patch_where` and two puts, gave up, closed, and deleted one of the listings. Six seconds later the abandoned put brought it back, with no fault at all.

**Cause.** A connection is not read while it holds a request that was sent ahead, so its end was never seen.

**Fix.** For such a connection `hasClientLeft` asks the kernel for the socket's state (`TcpInfo`). That misses a client that closed with more to send than the node's window takes, since its `FIN` waits behind the data on its own machine.
But its kernel answers any data with a reset. Every answer starts with `HTTP/1.1 `, so each time that the client is to be confirmed the node sends one more of those bytes, waits one and a half round trips, and looks again.
A request with a deadline is not probed. One that would need a tenth byte is refused, and told to give a deadline.

**What was weighed and dropped.** Reading on into the heap only moves the full window. Refusing whenever much is unread would refuse every write of a client that pipelines large batches.
Probing only then would miss data that is still in flight on a long link. An interim answer [breaks some clients](late-through-haproxy.md).

**Tests.** `WaitingClientTest.aClientThatHasSentAheadIsSeenToLeave` failed before, with and without a full window. `aClientThatHasSentAheadAndWaitsGetsWholeAnswers` guards the bytes. The script's `pause` case holds.
Its other takes the probe's byte for an answer, and cannot run. A copy that waits for more holds, and so does one that floods the window, which showed the bug before.

**Cost.** A pipelined change without a deadline takes one and a half round trips more, and one small packet. In one run on a busy machine, a connection saved 30 puts in 3 s where it had saved 46. A relay that buffers can still hide the end, as can the loss of the probe, and then only a deadline helps.

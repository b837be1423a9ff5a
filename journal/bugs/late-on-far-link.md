# After packet loss, a request came a whole round trip before its client's leaving

**Found by** the tester of the fixes to searches and writes, a model, as a miss of [the fix for late requests](late-request-applied.md).

**How it showed.** A link with a round trip of 20 ms lost packets for 2.5 s. The client closed, and deleted the listing through another node. Then TCP delivered the put, and the listing returned.

**Cause.** After a timeout TCP sends one packet, and the `FIN` only once that is acknowledged. I had chosen the wait of 2 ms by thinking of a relay on the same network.

**Fix.** A change that follows 150 ms of silence on its connection, or is its first, waits one and a half of that connection's round trips more, up to a second. The JDK does not give the round trip, so
`TcpInfo` asks Linux, which takes the socket's descriptor and one more option of the JVM. A fixed 100 ms, as proposed, would have delayed every occasional write, and still missed longer links.

**Test.** `SilencesTest` shows which requests wait, by the kernel's own figure. Only the tester's script, with a delaying link, shows the whole bug: it did before, and holds.

**Cost.** An occasional write from afar takes two and a half round trips, where it took one. A busy connection pays nothing. If the `FIN` is lost as well, only a key, a version or `Tessera-Deadline` helps.

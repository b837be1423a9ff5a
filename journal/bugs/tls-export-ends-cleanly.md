# Under TLS, an export without chunks was cut and ended in good order

**Found by** the second clients tester, a model. A client sent `close_notify` after its HTTP/1.0 request, as socat does, and read on. It got a few hundred of 20,000 listings, and the node's own `close_notify`.

**Cause.** Netty's TLS handler answers a `close_notify` itself, and so goes round the reset that marks every other cut.

**Fix.** No request can follow such an export, so once it starts the connection drops all input ahead of the TLS handler. The export then runs to its end. The socket's own end still resets it.

That alone left a gap, which a sweep over delays found in 3 of 24 tries under TLS 1.3: a `close_notify` that is read together with the request is already inside the handler, and the export's first line had been flushed by then.
So such an export flushes only after the read in hand. That client gets no answer at all, which nobody takes for an export. In 180 tries under TLS 1.2 and 1.3, each gave everything or nothing.

**Tests.** `SecretsTest.anExportWithoutChunksIsNotEndedByItsClientsCloseNotify` failed before. The gap has no Java test, since an `SSLSocket` sends the two records apart.
The tester's script sends no `Tessera-Proxy-Safe: exports`, so it gets a refusal, and takes that for a cut export. With the header it showed the bug before the fix (641 listings), and holds (20,000).

**Cost.** One more task on the loop for each piece of such an export, not measured.

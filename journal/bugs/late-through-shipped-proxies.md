# After a pause, the proxies of `deploy/` delivered abandoned writes

**Fixed for nginx. For HAProxy it did not show again, but a race remains.**

**Found by** the tester of the clients, a model, with nginx. The test that was written for it showed that HAProxy did far worse.

**How it showed.** The proxy stood still. 300 sellers sent a price, gave up and closed, and a newer price was acknowledged through a node. When the proxy woke, the older price came back for
23 to 32 listings through nginx, and for 118 to 269 through HAProxy.

**Cause.** Each sent the request on a kept connection at once, and passed on the client's departure later than the 2 ms for which a node waits.

**Fix.** Both files give each change a connection of its own. Reads keep theirs. nginx sees the departure during the handshake, and sends nothing.
HAProxy 2.6 sends most such requests all the same, and closes just behind them.

| HAProxy, on a busy machine | prices undone |
| --- | --- |
| As it was | 842 of 1,200 |
| `option http-server-close` | 17 of 4,200 |
| With `no-ssl-reuse` and `alpn` too | 8 of 3,000 |
| With `tune.sched.low-latency on` instead, as shipped | 0 of 3,000 |

**What failed.** Against a mock node, HAProxy still sent such requests with `http-reuse never`, `option http-buffer-request`, `retry-on none` and an `inspect-delay`. It drops those that wait in a server's queue, but a `maxconn` low enough for that would limit writers.

**What is left.** A write is still applied if HAProxy's thread loses its core for 2 ms between the request and the close. So may one be that either proxy had read, and not yet sent, when it stopped. A deadline or a version rules out both.
A script that took HAProxy's core away for 10 ms after each 1 ms could not show either with the shipped file: 0 of 1,200 prices were undone.

**Tests.** `ShippedProxiesIT.writesThatWereAbandonedWhileNginxStoodStillUndoNothing` failed before. It leaves out HAProxy, where a busy machine could fail it. The tester's script holds for both.

**Cost.** A TLS handshake for each change through a proxy, and the hosts are listed twice. Not measured.

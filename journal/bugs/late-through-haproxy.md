# Through HAProxy or Varnish with their defaults, a late write undid a newer one

**Fixed for Varnish. For HAProxy no rule on the node can do it: two attempts failed, and the second shows why.**

**Found by** a model tester of [the fix for late requests](late-request-applied.md). A client timed out, closed, and deleted the listing elsewhere. Then the proxy delivered its put.
The same script, pointed at Varnish while this was being fixed, showed it there too.

**Cause.** Both keep their connection to the node when the client closes its own, so the node had no sign. The first attempt concluded that HAProxy leaves no mark, since it adds no header.

**What they really send.** These heads reached a bare socket, from HAProxy 2.6.12 and nginx 1.22.1. Values are left out where they do not matter.

| client | direct | through HAProxy | through nginx with `proxy_http_version 1.1` |
| --- | --- | --- | --- |
| curl | `Host, User-Agent, Accept` | `host, user-agent, accept` | `Host, Connection: close, User-Agent, Accept` |
| Python's http.client | `Host, Accept-Encoding` | `host, accept-encoding` | `Host, Connection: close, Accept-Encoding` |
| Python's urllib | `Accept-Encoding, ..., Host, User-Agent, Connection: close` | `accept-encoding, ..., host, user-agent` | `Host, Connection: close, ..., User-Agent` |
| Node's fetch | `host, connection: keep-alive, ..., user-agent` | `host, ..., user-agent` | `Host, Connection: close, ..., user-agent` |
| Node's http | `Host, Connection: keep-alive, Content-Length` | `host, content-length` | `Host, Connection: close, Content-Length` |

**Fix for Varnish.** A write or an administrative request with `X-Varnish` is refused unless it has a deadline or `Tessera-Proxy-Safe: departures`.
A key is not enough: it is forgotten after ten minutes, and it does nothing if the client went on to a newer write without repeating the first.

**What failed: knowing HAProxy by its heads.** The table suggests a mark: names in lower case, and no `Connection`. That was built, narrowed to a `host` before `user-agent`, and made the tester's script hold.
A model tester of the fix then ran some twenty libraries straight at a node. AsyncHttpClient 3.0.1 and Armeria 1.31.3 had every write refused, and Vert.x 4.5.11 every `DELETE`, all with their defaults.
HAProxy with `option http-server-close` was not recognised, and still lost the delete. So the rule broke plain use to cover a part of a proxy's misconfiguration, and it was undone.

**Why no rule can work.** Vert.x sends no `user-agent`. Its `DELETE` is a lower-case `host` and nothing else, which is what HAProxy makes of a bare request. The connection is just as open in both cases.
A node that applies one applies the other. A table of libraries by `user-agent` would only move the line. What protects is outside the node: `option abortonclose`, which `deploy/haproxy.cfg` has, or a deadline, which the Java client sends.

**What failed: asking whether the client is there.** The node can send `100 Continue` before it applies. HAProxy passes it on, the departed client's kernel resets, and at a *second* one HAProxy resets the node's connection:
0.2 ms after it, on loopback. But Node's fetch fails on an interim answer that it did not ask for (`bad response`), and the node cannot know how long to wait, since the round trip that matters is beyond the proxy.
A redirect that carries a deadline would prove presence, but to a client that does not follow redirects it is a refusal that may pass for a success.

**Tests.** `ProxiedTest.behindAProxyThatHidesDeparturesAChangeNeedsADeadline` failed before. `clientsOwnHeadsAreNotTakenForAProxys` has the heads that were wrongly refused. `ProxyIT` has the real Varnish.
The tester's script, pointed at Varnish, holds with the defaults and with the manual's `return (pipe)`.

**Cost.** Behind Varnish, a program without deadlines cannot write until the proxy is set as the manual says. That includes the Java clients of earlier releases. A few look-ups of headers for each write, not measured.

## After an interrupt

The Java client's deadlines cover such a proxy, but for a write whose thread is interrupted: its deadline has been sent and has not passed. That is by the code, and has no script of its own. Two fixes were weighed.
The client could repeat that batch before its next one. But a node drops it today as the connection closes, so that would apply it late, over other clients' writes, where nothing is wrong now.
Or it could hold every write until the deadline, which is a minute after each interrupt and orders only its own writes.

## A limit, with a remedy

A request that was never answered may take effect at any later time, in any system, so `late-through-haproxy` breaks no promise. What was missing was a way for the client to say that it has moved on. That is [settling the key](../settle.md),
which also fixes the interrupt, by a third option that the two above overlooked. `LateWritesIT` has the tester's four cases with the key settled.

## A second review, for 0.5.0

Calling it a limit was a weaker promise, so it is a known issue again. The review, by a model, looked for a third way and found none.

Take two runs that agree until the node has read the put. In one the client has left, and has deleted the listing elsewhere. In the other the client deleted it first, sent the put afterwards, and waits.
The cluster has seen the same bytes at the same times, and must apply the second. So a rule needs something more from the client, and the only thing that it can send without ending the request is an interim answer.
The earlier attempt tried only `100`. These are what two common clients made of two interim answers before a `200`, from a bare socket:

| interim status | Python 3.11's `http.client` | Node 20's `fetch` |
| --- | --- | --- |
| 100 | 200 | fails, `bad response` |
| 102, 103 or 199 | takes it for the answer | 200 |

Every status breaks plain writes for one of them, and the one that Python misreads reports a write as ended before it is applied.

## A third look, for 0.7.0

The two runs of the argument were recorded at a bare socket, behind an HAProxy with its defaults that stood still for 1 s. Whether the client had closed or was waiting, the same bytes arrived, and the connection was still open 2 s later. So waiting longer before a write tells nothing either.

A cluster could require a deadline or a version on every write. As a default that refuses every plain `curl`. As a setting it protects only an operator who knows of the danger, who can add `option abortonclose` today. It was not built. All three clients send deadlines, which `ClientWritesIT` checks.

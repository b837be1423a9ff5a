# Through HAProxy or Varnish with their defaults, a late write undid a newer one

**Fixed for Varnish, and for HAProxy wherever its request differs from a direct client's.**

**Found by** a model tester of [the fix for late requests](bug-late-request-applied.md). A client timed out, closed, and deleted the listing elsewhere. Then the proxy delivered its put.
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

So HAProxy does leave a mark: names in lower case, and no `Connection`.

**Fix.** A write or an administrative request with that mark (`ProxyMarks`), or with `X-Varnish`, is refused unless it has a deadline or `Tessera-Proxy-Safe: departures`. The message names `option abortonclose` and `return (pipe)`.
`deploy/haproxy.cfg` sends the word. A key is not enough: it is forgotten after ten minutes, and it does nothing if the client went on to a newer write without repeating the first.

**What is left, and why.** Some libraries write lower case and no `Connection` themselves, such as Rust's hyper and Reactor Netty. From memory, since neither was at hand to capture, they put `host` after `user-agent`.
Refusing all their writes would break direct programs that gain nothing, so the mark needs `host` first, or before `user-agent`, or a forwarding header. A client that sends `User-Agent`, then `Host`, arrives through HAProxy as

    DELETE /v1/listings/1 HTTP/1.1
    user-agent: shop
    host: h1:7400

and a direct client of those libraries may send just these bytes, on a connection that is just as open. No rule on the node can refuse one and apply the other.

**What failed: asking whether the client is there.** The node can send `100 Continue` before it applies. HAProxy passes it on, the departed client's kernel resets, and at a *second* one HAProxy resets the node's connection:
0.2 ms after it, on loopback. But Node's fetch fails on an interim answer that it did not ask for (`bad response`), and the node cannot know how long to wait, since the round trip that matters is beyond the proxy.
A redirect that carries a deadline would prove presence, but to a client that does not follow redirects it is a refusal that may pass for a success.

**Tests.** `ProxiedTest.behindAProxyThatHidesDeparturesAChangeNeedsADeadline` failed before, and `clientsOwnHeadsAreNotTakenForAProxys` guards the other side. `ProxyIT` has the real proxies.
The tester's script holds, since the late request is refused. So does its copy for Varnish, with the defaults and with the manual's `return (pipe)`.

**Cost.** Behind these proxies, a program without deadlines cannot write until the proxy is set as the manual says. That includes the Java clients of earlier releases, an HAProxy that has `option abortonclose` but not the word, and
any other proxy or client that writes heads as HAProxy does. A few look-ups of headers for each write, not measured.

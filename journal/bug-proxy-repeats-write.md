# nginx repeated a PUT, and a deleted listing came back

**Partly fixed:** a proxy that leaves no mark is not seen.

**Found by** the clients tester, a model. A standby was paused with PUTs committed and unanswered, another client deleted those listings, and 60 s later nginx sent the PUTs to another node: 11 of 11 came back.

**Cause.** nginx takes PUT and DELETE for safe to repeat, and by default does so. The manual said that its defaults work.

**Fix.** A node refuses a PUT or DELETE that bears a proxy's mark and has no `Idempotency-Key` (`Proxies`). The same goes for the changes of configuration that use those methods, which take no key. `deploy/nginx.conf` and `deploy/haproxy.cfg` repeat no write that a node has seen.
Having nginx add a key and repeat was tried, and [was wrong](bug-nginx-hides-first-try.md).

**What is left.** nginx with `proxy_http_version 1.1` and no forwarding header leaves no mark, and still repeats. Guessing from `Host` would refuse clients behind plain port mappings, and requiring a key of everyone would break every `curl -X PUT`.

**Tests.** `ProxiedTest` failed before. `ProxyIT.whatItsDefaultsMakeUnsafeIsRefused` uses real proxies, and `ShippedProxiesIT` runs both files under TLS through a pause and a death. The first script needs PUTs without a key to pass through nginx, so it cannot run: they are refused.

**Cost.** Such requests through a proxy that does not repeat are refused too, until it sends `Tessera-Proxy-Safe: repeats`. A few more header look-ups for those routes, not measured.
